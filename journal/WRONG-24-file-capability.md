# WRONG-24: the owner could not truncate a file with capabilities

**Found.** An independent tester of the mount. `truncate` and `chgrp` gave `EPERM`.

**Cause.** The kernel first removes `security.capability` in the caller's name, which the service allows only to root.

**Fix.** The mount removes that one attribute as root. The kernel sends a caller's own removal of it only with `CAP_SETFCAP`.

**Test.** tests/reproducers/mount/owner-cannot-change-file-with-capability.py.
