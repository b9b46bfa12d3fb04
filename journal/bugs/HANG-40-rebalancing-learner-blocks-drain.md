# HANG-40: the silent learner of a `rebalance` blocked a drain

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** The target of a `rebalance` was lost during the move. A drain of another member of that shard never began.

**Cause.** The fix of HANG-16 kept such a learner unless another member was lost, and the simulator's model did the same.

**Fix.** The first silent learner of a rebalancing is cancelled. The second on the same machine is kept, which bounds the
use of member indexes, but gives way to a lost or a draining member. The model requires both cancellations.

**Test.** `silent_learner_of_a_rebalancing_is_cancelled_once_or_for_a_drain` in `control/src/rebuild/plan.rs`, the
simulation of the agents, and `silent-rebalance-learner-blocks-drain.py`.

**Cost.** A rebalancing toward a machine that cannot run servers uses two member indexes instead of one.
