# LOSS-30: the partition of one shard reclaimed open files on the others

- **Found by:** an independent tester of the mount.
- **Symptom:** After one shard had been cut off from a running mount for 63 s, its open unlinked files on healthy shards were
  deleted.
- **Cause:** That of LOSS-13: an eviction by one shard stopped the keepalives to all.
- **Fix:** That of LOSS-13.
- **Tests:** `eviction_by_one_shard_leaves_the_handles_on_another` in `crates/client/client-core/tests/scripted/timeouts.rs`.
