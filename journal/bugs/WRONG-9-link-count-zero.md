# WRONG-9: `link` of an existing file gave `ENOENT`

**Found.** An independent tester of the mount. About 1% of the links failed while another process removed another link.

**Cause.** `fuse_entry_unlinked` decrements the kernel's link count. If a reply to another thread had already brought the lower
count, it reached 0, and `vfs_link` refused without a request. Ordering the replies is not enough, because the callers apply
them in any order.

**Fix.** From an unlink or a replacing rename until its thread next uses the inode, or for 10 s, the kernel gets no lower count.
Replies that `stat` cannot return have one link more. Before the others, the mount invalidates the inode, so the kernel passes
them to the caller without applying them.

**Test.** tests/reproducers/mount/link-of-existing-file-gives-enoent.py.

**Cost.** In that interval, `statx` with `AT_STATX_DONT_SYNC` can show the removed link.
