# HANG-114: readers' leases prevented `fsck` and its repair

**Found** by a review of the code, and reproduced by an independent tester.

**Symptom.** While `find` ran on a mount, `fsck` and `fsck --repair` exited with 3: "shard 0 kept changing".

**Cause.** The leader required that no entry followed the scan, and granting a lease can append a record.

**Fix.** The leader remembers its latest consecutive entries of lease records, and accepts a scan that only those follow. `fsck` no longer requires that all entries were saved at its start, because the leader checks every entry after the frontier of that time.

**Cost.** One assignment per entry of lease records.

**Tests.** `suspected/cached-reads-prevent-fsck-repair.py`.
