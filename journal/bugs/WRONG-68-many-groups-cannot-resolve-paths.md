# WRONG-68: a user with over 1,024 groups could resolve no path on the mount

**Found by** an independent tester of the fixes to the mount and to imports.

**Symptom.** `stat` and `getxattr` gave `EINVAL`.

**Cause.** Since the fix of SECURITY-20 a lookup has the caller's credentials, and the service refuses that many groups.

**Fix.** The kernel decided alone for such a caller. The mount now sends 1,024 of its groups (SECURITY-27).

**Test.** `tests/reproducers/mount/many-groups-cannot-resolve-paths.py`.
