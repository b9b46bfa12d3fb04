# OTHER-82: an ACL of 512 entries locked root out of a directory on a mount

- **Found by:** an independent tester of the public interfaces.
- **Symptom:** A user stored such an ACL through the library. Root's listing and `rm -rf` then failed with `E2BIG`.
- **Cause:** FUSE reads an ACL into one page. A permission check returns that error before it considers capabilities, which it does only after `EACCES`.
- **Fix:** The mount answers the check of a caller that may override permissions with `EACCES` if the ACL does not fit.
- **Rejected:** A lower limit in the service would break stored ACLs and documented calls. A shortened ACL could reach `fgetxattr`, and be stored again.
- **Cost:** None. Users other than the owner still get `E2BIG` on a mount.
- **Test:** `public/large-acl-locks-root-out-of-directory.py`.
