# LOSS-96: `syncfs` made no contents durable

**Found.** Two independent testers, by a probe and by reading. They also noticed that on NFS the `close` before a report could consume a write error.

**Cause.** The mount gets no request for `syncfs`, and its timer only logged the error of that `close`.

**Fix.** NFS now has no cached writes, and on other network filesystems the error of the `close` goes to each descriptor, as for
[LOSS-77](LOSS-77-second-fsync-misses-error.md). Where the kernel offers `FUSE_HAS_SYNCFS`, the mount reports all unreported writes, and calls `syncfs` on the
data directory. No kernel of the tests offers that.

**Still open.** That flag needs protocol 7.47 and a mount with `CAP_SYS_ADMIN`; Linux 7.3 has 7.46. Otherwise `fuse_sync_fs` returns without a request, so the
mount can neither act nor fail the call. A permanently dirty inode would give it a synchronous request, but without the write-back cache the kernel never
dirties a FUSE inode. The mount could only make every write synchronous. `sync(2)` syncs a local data directory by itself, and writes to NFS are durable at
once, so only `syncfs` above another filesystem can lose contents.

**Test.** tests/reproducers/data/syncfs-leaves-contents-volatile.py is an expected failure.
