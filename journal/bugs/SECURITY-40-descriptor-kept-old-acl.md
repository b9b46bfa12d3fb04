# SECURITY-40: `fgetxattr` kept returning a replaced ACL

- **Found by:** an independent tester of the public interfaces.
- **Symptom:** A process read an ACL through an open descriptor, long after another mount had removed a user from it. Its edit gave that user access again.
- **Cause:** The kernel caches an ACL until its next getattr or lookup of the inode, and `fgetxattr` causes neither.
- **Fix:** The kernel caches no ACL any more; see [SECURITY-46](SECURITY-46-check-mixed-mode-and-acl.md).
- **Cost:** Each `getxattr` of an ACL is a request to the mount.
- **Test:** `public/open-descriptor-keeps-old-acl.py`.
