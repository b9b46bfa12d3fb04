# SECURITY-32: changes of a deleted file's extended attributes skipped the permission check

**Found by** an independent tester of the fix of SECURITY-31.

**Symptom.** A user's `removexattr`, or `setxattr` with `XATTR_REPLACE`, succeeded on an attribute that had existed only
under root's mode 600, if another client unlinked the file during the call. Only the mount's copy of the inode changed.

**Cause.** That fix checked the permissions of the copy only for reads.

**Fix.** Both changes check write permission on the copy.

**Test.** `tests/reproducers/mount/deleted-file-removexattr-skips-permission.py`.
