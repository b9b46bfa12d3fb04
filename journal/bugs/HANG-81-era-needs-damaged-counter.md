# HANG-81: a sole replica with damaged counters served nothing after the upgrade

**Found by** an independent tester of the fixes to restores.

**Symptom.** The shard had no serving leader until `discard-damage`. Commit `7c3aa55b` served the records that were not
damaged.

**Cause.** The first start begins an era, whose leader skipped inode numbers before it served. That reads the next number.

**Fix.** If that record of a sole replica is damaged, the leader serves first. The skip follows once the record is readable,
and each grant waits for it.

**Test.** The reproducer `damaged-counters-stop-upgraded-shard.py`.
