# SECURITY-17: any local user could lock an agent's directory

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** `cluster up` waited for as long as the lock was held.

**Cause.** An agent locks its directory itself, and every reader of a directory can do so.

**Fix.** The agent removes the read permission of the group and of other users from its directory, unless they may write it, or the
group may read the admin token. A private agent does so once its cluster is up or upgraded, so the output of a run keeps its mode. Such
users can still open files by name. The wait for a descriptor that was opened before ends after 10 s with an error.

A lock file was rejected: the directory's lock must still be probed to find the agent of an earlier release.

**Cost.** Those users cannot list the directory, or tell a stopped private agent from an unreachable one.

**Test.** The reproducers `any-user-locks-cluster-directory.py` and `group-member-locks-cluster-directory.py`.

**Open.** Such a descriptor can still take the lock: `earlier-descriptor-locks-cluster-directory.py` is an expected failure.
