# WRONG-88: Before Linux 6.6, a follower of a log read zeros

**Found.** An independent tester of the assumptions about NFS and FUSE.

**Cause.** An appending descriptor has `FOPEN_DIRECT_IO`. Those kernels drop no page for its writes, so the reader kept the zero-filled last page while the size
grew over it.

**Fix.** On every kernel, the mount discards the pages from the start of a direct write before it replies. It tracks the end of what the kernel may have cached,
so a log that nobody reads needs no discard.

A second tester then read zeros on every kernel, with two followers of another mount's log. The kernel applies a greater size before it drops the zero-filled
last page, and since each getattr measures the object, that happened at every poll. The mount now discards that page before a reply raises the size. That makes
the kernel ignore the reply, so an internal `fstat` follows, whose reply stays at the size for which the pages are safe
(tests/reproducers/data/two-followers-read-zeros.py).

**Test.** tests/reproducers/public/append-is-read-as-zeros-before-linux-6-6.py
