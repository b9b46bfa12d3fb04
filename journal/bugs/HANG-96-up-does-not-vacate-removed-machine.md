# HANG-96: `cluster up` did not finish an `add-shards` with a member on a removed machine

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** Each `cluster up` timed out on the unopened shard.

**Cause.** The fix of HANG-87 moved such members only in `add-shards`.

**Fix.** `cluster up` also moves them before it waits for the shards, if no machine is absent.

**Test.** The reproducer `up-does-not-vacate-removed-machine.py`.
