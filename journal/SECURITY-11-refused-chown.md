# SECURITY-11: a refused `fchown` removed a file capability

**Found.** An independent tester of the mount, as a regression of the WRONG-24 fix. A former owner got `EPERM`, but root's file
had lost `security.capability`.

**Cause.** The kernel checked the call against the old owner, and the mount then removed the attribute as root for any caller.

**Fix.** The mount does so only for the present owner, for an `ftruncate`, and outside `fchown` and `fchownat` for a caller
that the service lets write the file. Other callers get `EPERM` from the service.

**Test.** tests/reproducers/mount/refused-chown-removes-capability.py.

**Cost.** The removal takes one more read, and an open for a caller other than the owner. The check and the removal are two
operations, so a change of the owner between them is not seen.
