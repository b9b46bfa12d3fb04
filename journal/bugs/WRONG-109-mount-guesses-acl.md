# WRONG-109: the mount guessed whether an ACL exists

- **Found by:** independent testers of the features and of suspected bugs.
- **Symptom:** A create that raced with a new default ACL got both that and the umask. `fgetxattr` missed an ACL that was set within 10 ms after an `fstat`.
- **Cause:** Two shortcuts relied on the last getattr. The mount applied the umask itself unless the parent had shown an ACL, and answered a request for
  the access ACL from the same thread's getattr.
- **Fix:** Both are gone. The service applies every umask, and each request for an ACL is a read.
- **Cost:** Without a lease, a path takes one more round trip for each directory that its caller does not own. `--no-acls` avoids that.
- **Tests:** `features/create-applies-umask-and-default-acl.py` and `suspected/fgetxattr-misses-new-acl.py`.
