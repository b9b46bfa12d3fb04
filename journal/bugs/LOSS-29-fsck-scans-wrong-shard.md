# LOSS-29: fsck scans another shard's server

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** after a machine took the address of a lost one, `fsck --repair` scanned shard 0 as shard 1 and deleted saved names.
- **Cause:** `fsck` connected without naming the member, so any server of the cluster accepted it.
- **Fix:** all its connections name the cluster and the member. A member that rejects the connection counts as absent, unless no
  member of its shard answers.
- **Test:** the reproducer `fsck-repair-scans-wrong-shard.py`.
- **Cost:** none.
