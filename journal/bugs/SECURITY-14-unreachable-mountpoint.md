# SECURITY-14: a bind mount checked an old mode after its original was unmounted

**Found.** An independent tester of the mount. A user opened root's FIFO after a completed chmod to 600.

**Cause.** The mount's calls on itself, which refresh the kernel's attributes and move its dentries, needed the mountpoint.

**Fix.** If that no longer leads to the filesystem, each such call mounts the connection once more, at no path. `fuse_get_tree`
(fs/fuse/inode.c) returns the existing superblock for an initialized descriptor. A permanent second mount would keep the process
alive after the last unmount. This needs `CAP_SYS_ADMIN` and Linux 5.15; the rest is open as SECURITY-5.

**Test.** tests/reproducers/mount/bind-mount-checks-old-mode.py, and `parent_follows_a_move_after_the_mountpoint_is_unmounted`.
