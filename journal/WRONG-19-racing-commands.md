# WRONG-19: two racing commands both succeeded, and one had no effect

**Found by** an independent tester of clusters on several machines.

**Symptom.** Two `add-machine` commands gave two agents one index. Two `add-shards 1` commands added one shard.

**Cause.** Each command changed its own copy of the state, and the merge dropped one change. `add-shards` took the
other's commit for its own.

**Fix.** `Deployment::commit_change` has the first server machine that answers compare the operator-controlled part of
the state before it takes a change, and repeats the change on a newer state. That also orders `configure`, `rebalance`
and the changes of a machine's status. Of several commands that continue one growth, only the one that opens the shards
succeeds.

A machine that does not store the change within 10 s gives way to the next.

**Test.** `changes_take_effect_although_the_first_machine_cannot_store_them` in `tests/cluster/machines.rs`.
The reproducer `racing-add-machine-shares-one-index.py` and `racing-add-shards-both-succeed.py`.

**Cost.** Two commands that reach different first machines, as across a partition, are still not ordered. A quorum would
order them, but would forbid `add-machine` when it is most needed.
