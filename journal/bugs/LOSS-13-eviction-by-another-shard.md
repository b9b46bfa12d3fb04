# LOSS-13: a file that was opened after a pause was reclaimed

- **Found by:** an independent tester of the mount.
- **Symptom:** One shard evicted a paused mount. A file that the mount opened on another shard after the pause was deleted
  while in use.
- **Cause:** The client learned of the eviction at its next keepalive, 10 s later, and then stopped its keepalives to all
  shards.
- **Fix:** An evicted session keeps renewing and closing its handles on the shards that have not evicted it. Keepalives are
  also due at once after a pause, which the shards have counted as silence.
- **Tests:** `eviction_by_one_shard_leaves_the_handles_on_another` and `keepalive_is_sent_at_once_after_a_pause` in
  `crates/client/client-core/tests/scripted/timeouts.rs`, and the reproducer.
