# SECURITY-34: A write with `O_APPEND` kept `security.capability`

**Found.** An independent tester of the mount.

**Cause.** A descriptor with `O_APPEND` gets `FOPEN_DIRECT_IO`, and the kernel removes the attribute only on its cached path.

**Fix.** On such a descriptor, the write request reads the attribute and removes it as root. A read for each append would cost a round trip, so
the mount repeats it only after it has seen another ctime or has set the attribute itself. The kernel's `S_NOSEC` caches the same result for other writes.

**Test.** `append_removes_the_capability` in tests/mount/data.rs.
