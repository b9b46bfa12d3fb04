# WRONG-18: two mounts both lock one directory

**Found.** A review of the journal. Both got an exclusive `flock`.

**Cause.** `fuse_dir_operations` (fs/fuse/dir.c) has neither `.flock` nor `.lock`, and a FIFO has the operations of a pipe. For
such a file, `flock` (fs/locks.c) calls `locks_lock_file_wait`, which grants the lock locally.

**Fix.** None is possible. No request reaches the filesystem, and no flag of an open or a mount selects other operations for a
directory. Only a failed open would prevent the lock, and every listing with it.

**Test.** tests/reproducers/mount/two-mounts-lock-one-directory.py is an expected failure.
