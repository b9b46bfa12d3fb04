# HANG-15: `rebalance` used up the member indexes of a shard

**Found by** an independent tester of clusters on several machines.

**Symptom.** With a new machine that had no space, one replica moved between the old machines every 1.7 s.

**Cause.** The rebuild fell back from the requested machine to any other, and the command counted that as progress and
asked again.

**Fix.** A member that is neither lost nor drained moves only to an eligible machine that has requested it. Otherwise
the status names the reason, and the command times out. A drain precedes such a move. The simulator's model of the
agents has the same rules.

**Test.** `request_binds_only_the_move_of_a_present_member` in `control/src/rebuild/plan.rs`, and
`rebalance-never-ends-and-uses-up-member-indexes.py`.

**Cost.** A request stays blocked until its machine has room or is drained.
