# SECURITY-17: any local user can lock an agent's directory

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** `cluster up` waited for as long as the lock was held.

**Cause.** An agent locks its directory itself, and every reader of a directory can do so.

**Fix.** Only the wait is fixed: it ends after 10 s with an error that advises `chmod o-r`. A lock file would not close
the gap while the directory lock must still be probed to find the agent of an earlier release, and a monitor could not
open it.

**Test.** The reproducer `any-user-locks-cluster-directory.py`, as an expected failure.
