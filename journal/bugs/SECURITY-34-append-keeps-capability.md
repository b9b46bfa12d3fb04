# SECURITY-34: A write with `O_APPEND` kept `security.capability`

**Found.** An independent tester of the mount.

**Cause.** A descriptor with `O_APPEND` gets `FOPEN_DIRECT_IO`, and the kernel removes the attribute only on its cached path.

**Fix.** On such a descriptor, the write request reads the attribute and removes it as root. A read for each append would cost a round trip, so
the mount repeats it only after it has seen another ctime or has set the attribute itself. The kernel's `S_NOSEC` caches the same result for other writes.

**Test.** `append_removes_the_capability` in tests/mount/data.rs.

**Cost.** Together with the fixes of LOSS-67 and WRONG-80, none beyond the noise. These are the median and the range of eight alternating runs of a development
build on six cores of a busy machine, each with 15,000 calls of 4 KiB.

| Call | Before | After |
|---|---|---|
| Write | 76 µs (61 to 93) | 71 µs (64 to 82) |
| Append | 79 µs (57 to 87) | 78 µs (62 to 89) |
| Uncached read | 66 µs (24 to 77) | 72 µs (46 to 79) |
