# OTHER-58: the directory's owner took the lock file from the account that runs the cluster

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** `cluster up` failed with `EACCES` on `topology.lock`.

**Cause.** The fix of OTHER-50 let the directory's owner keep a new lock file, whoever owned `topology.toml`.

**Fix.** It does so only if root owns that file.

**Test.** The reproducer `directory-owner-takes-lock-file.py`.
