# CRASH-5: a signal unmounted another filesystem

**Found.** An independent tester of the clients. After `umount -l` and a new mount at the same path, SIGTERM to the old process
removed the new mount.

**Cause.** The signal handler unmounted by path. The mount's calls on itself had the same mistake: they took any directory with
inode number 1 for their root.

**Fix.** The process records the device number after mounting, and compares it before each use of the path. If it differs,
`mount` and `disk serve` exit without an unmount. A covered mount then remains, disconnected, because no path names it. Linux
has no unmount by descriptor, so the few microseconds between the comparison and the unmount remain.

**Test.** tests/reproducers/mount/old-mount-unmounts-its-replacement.py.
