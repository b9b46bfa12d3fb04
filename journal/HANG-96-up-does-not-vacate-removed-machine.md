# HANG-96: `cluster up` does not finish an `add-shards` with a member on a removed machine

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** Every `cluster up` times out on the unopened shard, until `add-shards` is repeated.

**Cause.** Only `add-shards` has the fix of [HANG-87](HANG-87-suspended-add-shards-keeps-lock-of-first-machine.md), which moves such members.

**Open.** No fix was tried.

**Test.** `tests/reproducers/machines/up-does-not-vacate-removed-machine.py` is an expected failure.
