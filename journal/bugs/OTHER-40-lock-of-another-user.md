# OTHER-40: another user's client excluded the owner from `topology.lock`

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** In a group-writable directory, `cluster up` failed with `EACCES`. A regression of the fix of SECURITY-15.

**Cause.** The failure to give the new lock file to the owner of `topology.toml` was ignored.

**Fix.** It prevents the creation again.

**Test.** The reproducer `client-takes-topology-lock-from-owner.py`.
