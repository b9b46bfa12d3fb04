# WRONG-7: `stat` gave invented attributes

**Found.** A review of the tests and the journal, and an independent tester of the mount. After 3 s of an outage, or a pause of
the mount, a directory had link count 1, size 0 and the present time.

**Cause.** That reply let path walks pass a directory in doubt. `fuse_permission` and `fuse_update_get_attr` (fs/fuse/dir.c)
both call `fuse_do_getattr` with no file, so `stat` got it too.

**Fix.** The mount waits. The first lookup of a directory also has its real attributes now. These designs for keeping both
promises were rejected on paper:

| Design | Why it fails |
|---|---|
| No `default_permissions` | Nothing checks the open of a FIFO, and `..` sends no request, so it can leave a chroot. |
| Tell the calls apart by the caller's system call | `stat("d")` and `stat("d/f")` are one call with the same requests up to that getattr. |
| Cache the permissions, and invalidate the other fields | The kernel clears its invalidation mask when it applies a reply, so a `stat` before the next invalidation gets the whole reply. A cached mode also misses a chmod. |
| Fail the getattr | The walk fails too. |

**Test.** tests/reproducers/mount/paused-mount-invents-attributes.py. `stat_waits_for_a_directory_whose_attributes_are_in_doubt`
in tests/mount.rs again demands the wait and the count 4.

**Cost.** Availability. Every path through such a directory waits for the stopped shard, where it used to wait 3 s. One in-doubt
mkdir in the root stops all paths that start at the mountpoint. A waiting first lookup holds the parent's lock, so it also
delays changes in the parent. Other clients are not affected.
