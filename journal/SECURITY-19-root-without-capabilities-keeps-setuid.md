# SECURITY-19: root without capabilities keeps setuid

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** On the mount, uid 0 without capabilities keeps setuid at a truncation, sets setgid for a foreign group and sets another user's mtime.
- **Cause:** The fix of SECURITY-13 does not cover these three calls.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/mount/root-without-capabilities-keeps-setuid.py`, an expected failure.
