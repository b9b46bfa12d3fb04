# SECURITY-45: with `--no-acls`, the kernel granted what an ACL denies

- **Found by:** an independent tester of the features.
- **Symptom:** A user whom an ACL denied opened a FIFO and entered a directory, and `access` succeeded.
- **Cause:** The option turned off `FUSE_POSIX_ACL`, so the kernel checked only the mode. The service never sees those calls.
- **Fix:** The kernel always checks ACLs. With the option, the mount answers its request from the preceding getattr if that showed no ACL, and still refuses programs' calls for ACLs.
- **Rejected:** Showing a mode that the ACL grants to everyone would deny all other users, and failing the getattr would break `stat`.
- **Cost:** The option saves the round trip to the service, but no longer the request to the mount.
- **Test:** `mount/no-acls-mount-ignores-denial.py`.
