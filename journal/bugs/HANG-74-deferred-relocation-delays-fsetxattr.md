# HANG-74: a deferred relocation delays fsetxattr

- **Found by:** an independent tester of the fixes to the mount, as stalls of 5 s under a load of directory moves without faults.
- **Symptom:** `fsetxattr` on a directory takes 5 s if the thread's previous call looked up a moved directory below it, whose path has changed again. 7c3aa55b has it too.
- **Cause:** By the code, the mount checks that dentry in the thread's next getattr, and assumes that it begins a repeated call, which holds no lock. If it holds one that the new path needs, only `RETRY_LOCK_TIMEOUT` ends the wait.
- **Fix:** The mount first opens the directory by its file handle and reads its `..`, which takes no lock. If the kernel has accepted the lookup, nothing else is needed.
- **Open:** A mount without file handles, and a move that the kernel has refused. With `--cache-timeout` the tester's load still stalls in most runs, because the check then runs in a request under a rename's locks. A shorter timeout would give more `ESTALE` (WRONG-17).
- **Test:** `tests/reproducers/mount/deferred-relocation-delays-fsetxattr.py`. `unprivileged-relocation-delays-fsetxattr.py` is an expected failure.
