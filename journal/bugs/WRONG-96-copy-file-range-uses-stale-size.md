# WRONG-96: `copy_file_range` stops at an outdated size

**Found.** An independent tester of the assumptions about FUSE. The call returned 0 for an open file that another mount had extended.

**Cause.** `generic_copy_file_checks` in fs/read_write.c shortens the call to the kernel's size, and `vfs_copy_file_range` returns 0 for an empty one before it
reaches the filesystem. It is the cause of WRONG-14.

**Fix.** Each `open` and lock now validates that size, and so does a `stat` or a `read` at the end of the file.

**Still open.** Without one of those calls the mount gets no request, so it can neither answer nor fail this one. Each write would have to wait for every mount
that has the file open. Measuring all open files every second would only shorten the window, and each host would send the file server one request per file and
second.

**Test.** tests/reproducers/data/copy-file-range-uses-stale-size.py is an expected failure.
