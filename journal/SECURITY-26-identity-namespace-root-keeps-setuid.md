# SECURITY-26: SECURITY-22 remains in a user namespace that maps all uids to themselves

**Found by** an independent tester of the fixes to the mount and to imports.

**Symptom.** A truncation by uid 0 of such a namespace keeps setuid. Only a privileged process can create one.

**Cause.** Its `uid_map` has the same text as that of the mount, and `status` does not name a user namespace.

**Fix.** None. Only the link `/proc/PID/ns/user` tells the two apart. It needs the right to trace the caller, and the
manual promises that the mount reads only `status` and `uid_map`.

**Test.** `tests/reproducers/mount/identity-namespace-root-keeps-setuid.py`, an expected failure.
