# SECURITY-45: with `--no-acls`, the kernel granted what an ACL denies

- **Found by:** an independent tester of the features.
- **Symptom:** A user whom an ACL denied opened a FIFO and entered a directory, and `access` succeeded.
- **Cause:** The option turned off `FUSE_POSIX_ACL`, so the kernel checked only the mode. The service never sees those calls.
- **Fix:** The kernel always checks ACLs. With the option, the mount answers its request from the preceding getattr if that showed no ACL, and still refuses changes of ACLs.
- **A wrong first version:** It refused each read of an ACL that no getattr preceded. A tester found that overlayfs reads one for its own check, so every user but the owner got `EOPNOTSUPP`.
- **Rejected:** Showing a mode that the ACL grants to everyone would deny all other users, and failing the getattr would break `stat`.
- **Cost:** The option saves the round trip to the service, but no longer the request to the mount.
- **Tests:** `mount/no-acls-mount-ignores-denial.py`, `mount/no-acls-mount-breaks-overlay.py` and `mount/open-fails-during-harmless-change.py`.
