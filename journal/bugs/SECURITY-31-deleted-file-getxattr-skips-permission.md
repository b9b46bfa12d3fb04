# SECURITY-31: `getxattr` of a deleted file skipped the permission check

- **Found by:** an independent tester of the fix of SECURITY-29.
- **Symptom:** A user read an extended attribute that existed only while root's file had mode 600, if another client unlinked the file during the call.
- **Cause:** The service answered `ENOENT`, and the mount read its copy of the deleted inode without a check. The kernel had checked the earlier mode.
- **Fix:** The mount applies the service's check to that copy for names in `user.`. The copy also provides the owner and group for a caller that needs a capability of a user namespace or has over 1,024 groups, so those keep their access.
- **Test:** `tests/reproducers/mount/deleted-file-getxattr-skips-permission.py`.
- **Cost:** None.
