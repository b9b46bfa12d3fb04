# HANG-74: a deferred relocation delays fsetxattr

- **Found by:** an independent tester of the fixes to the mount, as stalls of 5 s under a load of directory moves without faults.
- **Symptom:** `fsetxattr` on a directory takes 5 s if the thread's previous call looked up a moved directory below it, whose path has changed again. 7c3aa55b has it too.
- **Cause:** By the code, the mount checks that dentry in the thread's next getattr, and assumes that it begins a repeated call, which holds no lock. If it holds one that the new path needs, only `RETRY_LOCK_TIMEOUT` ends the wait.
- **Fix:** None yet. A shorter timeout would give more `ESTALE` (WRONG-17).
- **Test:** `tests/reproducers/mount/deferred-relocation-delays-fsetxattr.py`, an expected failure.
