# WRONG-84: Appends of two mounts tore

**Found.** An independent tester of file contents. It took `fdopen(fd, "a")`, a `writev` of 300 buffers, or 1 MiB from an unaligned buffer.

**Cause.** The kernel splits a call after 256 pages or buffers, and after a page that it has not cached. The mount appended each request by itself, and FUSE
does not mark the end of a call.

**Fix.** The mount reads the caller's system call from `/proc/TID/syscall`. If an append of at most 1 MiB is longer than its first request, the mount reads all
its bytes from the caller's memory and appends them at once. It answers the further requests without a write. The kernel holds the inode's lock until the last,
so at most one such call exists for each file. The read of the memory can wait for a page fault that the caller controls, so it has threads of its own and a
timeout.

Two other designs were rejected. Collecting the requests would confirm bytes before the data directory can refuse them. Reserving the whole length with the
first request would show zeros to a reader. A caller that the mount cannot inspect remains part of [LOSS-67](LOSS-67-cached-page-hides-append.md).

A second tester found that this ignored `RLIMIT_FSIZE`, to which the kernel shortens a call. The mount now reads that limit too
(tests/reproducers/data/append-ignores-file-size-limit.py).

**Cost.** One read of `/proc` for each write at the end of a file, and a change of the thread for each `writev` that appends.

**Test.** tests/reproducers/data/split-append-is-not-atomic.py
