# CRASH-5: a signal unmounted another filesystem

**Found.** An independent tester of the clients. After `umount -l` and a new mount at the same path, SIGTERM to the old process
removed the new mount.

**Cause.** The signal handler unmounted by path. The mount's calls on itself had the same mistake: they took any directory with
inode number 1 for their root.

**Fix.** The process records the device number after mounting, and compares it before each use of the path. If it differs,
`mount` and `disk serve` exit without an unmount. A covered mount then remains, disconnected, because no path names it.

A privileged process compares a descriptor of the root, and unmounts `/proc/self/fd/N`, which cannot name a replacement.

**Open.** `umount2` always descends to the topmost mount (`LOOKUP_MOUNTPOINT` in fs/namei.c), so it removes a filesystem that covers
this one between the two steps. `fusermount3` takes only a path. tests/reproducers/mount/unmount-races-with-covering-mount.py is an
expected failure.

**Test.** tests/reproducers/mount/old-mount-unmounts-its-replacement.py and unmount-races-with-replacement.py.
