# LOSS-42: a restore within one second kept a matching start record

**Found.** CI: the test of [LOSS-41](LOSS-41-restore-keeps-matching-record.md) failed once, and then in 11 of 32 runs. The cluster repeated an inode id.

**Cause.** Without birth times, a record's identity is its inode number and the change time of its stamp. ext4 with inodes of 128 bytes
stores whole seconds. A start, a copy, another start and the restore within one second gave the restored stamp the time that the copy names.

**Fix.** If the previous record's time has no fraction, a server waits until that second has passed. Every later record or copy then has a later time.

**Test.** tests/reproducers/store/restore-within-one-second-keeps-matching-record.py, which failed in 8 of 8 runs without the fix.

**Cost.** On such a filesystem, a start within a second of the previous one waits for up to 1 s.

**Limit.** The wait uses the server's clock, so it does not cover a file server whose clock is behind, or a clock that is set back to that second.
