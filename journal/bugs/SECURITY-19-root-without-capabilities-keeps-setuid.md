# SECURITY-19: root without capabilities keeps setuid

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** On the mount, uid 0 without capabilities keeps setuid at a truncation, sets setgid for a foreign group and sets another user's mtime.
- **Cause:** The fix of SECURITY-13 does not cover these three calls.
- **Fix:** Without `CAP_FSETID`, the mount sends the truncation as an unprivileged user, and removes setgid from a new mode unless the caller is in the current group. Setting one time to the present needs ownership or `CAP_FOWNER`, and setting both needs that or write permission.
- **Test:** `tests/reproducers/mount/root-without-capabilities-keeps-setuid.py`.
- **Cost:** Root's truncation and `touch` read `/proc/PID/status`. As for SECURITY-13, the checks of the group and the owner are not atomic with the change.
