# OTHER-61: a client of the directory's owner took `topology.toml`

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** In a directory that a group shares, the service account's `cluster up` then failed with `EPERM`.

**Cause.** The directory's owner may take any file that it replaces, and a client replaces this one to cache the cluster map.

**Fix.** A client takes the file only from root, and otherwise keeps the map in memory.

**Test.** The reproducer `directory-owner-takes-topology-file.py`.
