# SECURITY-33: `fallocate` kept setuid and setgid

**Found.** An independent tester of the mount. Random calls of three users on three mounts with a data directory differed from ext4.

**Cause.** The kernel leaves those bits to the filesystem, and unlike a write, the request has no flag for them.

**Fix.** The mount clears them unless the caller has uid 0 and `CAP_FSETID`.

**Test.** `fallocate_clears_setuid_unless_the_caller_has_cap_fsetid` in tests/mount/data.rs.
