# HANG-76: an unreadable record disabled the guard against an absent volume

**Found by** an independent tester of the latest fixes, from the code. It was then reproduced.

**Symptom.** As in HANG-29, `cluster up` created blank disks below an empty mountpoint, if `disk-directory.toml` was damaged
or root's, or if the logs had been deleted.

**Cause.** An unreadable record counted as a missing one, and only a log showed that a member had run on the machine.

**Fix.** Beside an unreadable record, a directory without a disk is refused. A start record also shows that a member has
run. Root gives a new record to the owner of `topology.toml`.

**Test.** The reproducer `unreadable-record-hides-absent-volume.py`, which also covers that guard in `replace-replica`.
