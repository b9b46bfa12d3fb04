# WRONG-24: the owner could not truncate a file with capabilities

**Found.** An independent tester of the mount. `truncate` and `chgrp` gave `EPERM`.

**Cause.** The kernel first removes `security.capability` in the caller's name, which the service allows only to root.

**Fix.** The mount removes that one attribute as root. The kernel sends a caller's own removal of it only with `CAP_SETFCAP`.

**Test.** tests/reproducers/mount/owner-cannot-change-file-with-capability.py.

**Open.** The fix of [SECURITY-11](SECURITY-11-refused-chown.md) removes the attribute at once for a caller with `CAP_SETFCAP`, which the service permits
only to the owner or a writer. A reviewer reproduced the resulting `EPERM` of an `ftruncate`: tests/reproducers/mount/ftruncate-with-setfcap-gives-eperm.py.
No fix was tried.

**Second fix.** After SECURITY-11, a user with `CAP_SETFCAP` could not `ftruncate` such a file that it neither owned nor could write.
That capability permits the removal on any file, so the mount sends it as root. The test is ftruncate-with-setfcap-gives-eperm.py.

**Open.** The removal by a hidden caller, or by one with that capability in another user namespace, may be an explicit one, or precede
a chown that the service refuses. Deferring it would lose the first, and sending it as root was SECURITY-11.
hidden-caller-ftruncate-gives-eperm.py is an expected failure.

**Restriction of the second fix.** An independent tester of that fix saw a refused `chown(-1, -1)` remove the capabilities of a foreign setuid file.
The kernel sends the same removal before that call, and the service refuses the call only for a file with setuid or setgid. Such a file
therefore needs its owner or a writer again, and others get `EPERM` without effect. The test is refused-chown-with-setfcap-removes-capability.py.
A writer with `CAP_SETFCAP`, who may remove them explicitly, still loses them in such a refused call:
`refused-chown-of-writer-removes-capability.py` is an expected failure.
