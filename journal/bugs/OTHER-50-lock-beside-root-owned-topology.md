# OTHER-50: a root-owned `topology.toml` kept a user from creating lock files

**Found by** an independent tester of the latest fixes.

**Symptom.** `cluster up` or `add-shards` failed with `EPERM` in the user's own directory.

**Cause.** A new lock file had to get the owner of `topology.toml`.

**Fix.** If that is root, it gets the owner of the directory, who may also always keep it.

**Test.** The reproducer `root-owned-topology-prevents-add-shards.py`.
