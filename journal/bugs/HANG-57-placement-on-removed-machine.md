# HANG-57: `add-shards` placed a member on a removed machine

**Found by** an independent tester of the operator's tools.

**Symptom.** A `remove-machine` overlapped the formatting of the new disks. The new shard never started.

**Cause.** The commit of the placement did not check its machines again.

**Fix.** The commit holds the lock of WRONG-19, and fails if one of the machines is no longer active.

**Test.** The reproducer `add-shards-places-on-removed-machine.py`.
