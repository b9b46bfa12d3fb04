# WRONG-24: the owner could not truncate a file with capabilities

**Found.** An independent tester of the mount. `truncate` and `chgrp` gave `EPERM`.

**Cause.** The kernel first removes `security.capability` in the caller's name, which the service allows only to root.

**Fix.** The mount removes that one attribute as root. The kernel sends a caller's own removal of it only with `CAP_SETFCAP`.

**Test.** tests/reproducers/mount/owner-cannot-change-file-with-capability.py.

**Open.** The fix of [SECURITY-11](SECURITY-11-refused-chown.md) removes the attribute at once for a caller with `CAP_SETFCAP`, which the service permits
only to the owner or a writer. A reviewer reproduced the resulting `EPERM` of an `ftruncate`: tests/reproducers/mount/ftruncate-with-setfcap-gives-eperm.py.
No fix was tried.
