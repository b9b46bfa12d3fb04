# SECURITY-52: a user truncated a file after its first ACL had denied that

- **Found by:** an independent tester of the mount and the clients.
- **Symptom:** A `truncate` that began after another client's `setfacl` had returned succeeded, if a second process asked for the ACL meanwhile.
- **Cause:** The mount answered that process with `ENODATA` from its earlier getattr, and the kernel cached the answer for all threads.
- **Fix:** The kernel caches no ACL any more; see [SECURITY-46](SECURITY-46-check-mixed-mode-and-acl.md).
- **Test:** `mount/revoked-user-passes-cached-absence-of-acl.py`.
