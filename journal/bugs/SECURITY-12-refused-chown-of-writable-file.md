# SECURITY-12: a refused `chown` of `/proc/self/fd/N` removed a file capability

**Found.** An independent tester of the mount. A former owner who could write the file got `EPERM`, and the attribute was gone.

**Cause.** The first fix of SECURITY-11 recognized a chown by two system call numbers, and took any other call for a truncation.

**Fix.** That of SECURITY-11: the removal is a part of the setattr.

**Test.** tests/reproducers/mount/refused-chown-of-writable-file-removes-capability.py.
