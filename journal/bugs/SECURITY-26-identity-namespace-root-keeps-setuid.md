# SECURITY-26: SECURITY-22 remains in a user namespace that maps all uids to themselves

**Found by** an independent tester of the fixes to the mount and to imports.

**Symptom.** A truncation by uid 0 of such a namespace keeps setuid. Only a privileged process can create one.

**Cause.** Its `uid_map` has the same text as that of the mount, and `status` does not name a user namespace.

**Fix.** The mount negotiates `FUSE_HANDLE_KILLPRIV_V2`. `fuse_do_setattr` (fs/fuse/dir.c) then sets `FATTR_KILL_SUIDGID` in a
truncation unless `capable(CAP_FSETID)`, which is the test of a local filesystem. The mount reads nothing more from `/proc`.

**Test.** `tests/reproducers/mount/identity-namespace-root-keeps-setuid.py`.

**Cost.** None. Linux 5.10 lacks that flag, and so keeps the bug. No test has run on that kernel.
