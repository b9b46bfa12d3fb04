# HANG-16: a `rebalance` request blocked the rebuild of a lost member

**Found by** an independent tester of clusters on several machines.

**Symptom.** After a `rebalance` toward a machine with blocked ports, every attempt to rebuild that member went there.

**Cause.** A request ranked before the number of cancelled attempts.

**Fix.** Cancelled attempts rank first. The silent learner of a mere rebalancing is kept, so that it uses one index, and
any silent learner for a present member gives way when another member is lost. HANG-40 narrowed the first of these rules.

**Test.** `request_binds_only_the_move_of_a_present_member` in `control/src/rebuild/plan.rs`, and
`rebalance-request-blocks-automatic-rebuild.py`.
