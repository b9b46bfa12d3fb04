# LOSS-42: a restore within one second kept a matching start record

**Found.** CI: the test of [LOSS-41](LOSS-41-restore-keeps-matching-record.md) failed once, and then in 11 of 32 runs. The cluster repeated an inode id.

**Cause.** Without birth times, a record's identity is its inode number and the change time of its stamp. ext4 with inodes of 128 bytes
stores whole seconds. A start, a copy, another start and the restore within one second gave the restored stamp the time that the copy names.

**Fix.** If the previous record's time has no fraction, a server waits for 1.05 s. It does not shorten that by the record's age, because a file server has its own clock. Every later record or copy then has a later time.

**Test.** tests/reproducers/store/restore-within-one-second-keeps-matching-record.py, which failed in 8 of 8 runs without the fix. Its rounds with a
filesystem whose clock is 5 s behind fail if the wait is computed from the server's clock.

**Cost.** On such a filesystem, every start but the first takes 1 s longer.

**Second fix.** No wait covers a filesystem's clock that is set back, so that the restore falls into the second of the copied start. The identity
now also has the generation number of the stamp, which ext4 draws at random for each new file. A record of an earlier release, which lacks it, still
matches. In tests/reproducers/store/restore-after-clock-step-keeps-matching-record.py, `debugfs` sets that time instead of the host's clock.

**Not chosen.** The handle from `name_to_handle_at` has that number on NFS too. But a FUSE handle changes with each mount, so every start there would
count as a restore.

**Open** on a filesystem that lacks both birth times and `FS_IOC_GETVERSION`, unless a [witness](../availability.md#detection-of-restores) was not
restored, whose evidence needs no start record. No test has such a filesystem.
