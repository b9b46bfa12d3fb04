# WRONG-14: `sendfile` uses an outdated size

**Found.** An independent tester of the mount. It returned 0 for a file that another client had extended.

**Cause.** `fuse_splice_read` (fs/fuse/file.c) calls `filemap_splice_read` (mm/filemap.c), which returns as soon as the offset
reaches `i_size`. It sends no request, so a filesystem cannot even fail the call. `FIONREAD` reads `i_size` in the same way.

**Fix.** None is possible in FUSE, short of making every truncation wait for all mounts that have the file open. Linux has fixed
it with "use copy_splice_read() for FOPEN_DIRECT_IO splice read", which the mount's files qualify for. Debian's source of 6.12
has that change, and the kernel of these tests behaves as without it.

**Test.** tests/reproducers/mount/sendfile-uses-stale-size.py is an expected failure. Its mark names the result of `FIONREAD`, so it
also holds on a kernel with that change.
