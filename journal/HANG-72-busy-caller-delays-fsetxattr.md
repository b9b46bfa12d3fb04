# HANG-72: busy caller delays fsetxattr

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** After another client's chmod, `fsetxattr` on the mount blocks its file for 10 s if the caller of the last local setattr is busy or hidden.
- **Cause:** The caller holds the inode's lock during its getattr, and the mount waits for that lock or for the earlier caller to sleep.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/mount/busy-caller-delays-fsetxattr.py`, an expected failure.
