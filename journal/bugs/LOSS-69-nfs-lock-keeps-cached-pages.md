# LOSS-69: On NFS, a lock did not revalidate an open file

**Found.** An independent tester of the assumptions about NFS and FUSE. Ten locked and synced increments from two mounts gave six.

**Cause.** The mount revalidated by opening the object again. Linux's `nfs_update_inode` keeps the cached pages of a file that is open for writing, and the
mount's first descriptor stayed open.

**Fix.** On NFS the mount opens objects with `O_DIRECT`, and measures them with `AT_STATX_FORCE_SYNC`, so no cache lies below its own. An append measures the
length first, because a direct one would start at the cached length.

A lock on the object would also drop that cache, but a paused mount would keep it, and it would not cover an `open`.

**Cost.** On NFS each write waits for the server, and so does each `stat` of an open file.

**Test.** tests/reproducers/public/nfs-lock-does-not-revalidate-open-file.py
