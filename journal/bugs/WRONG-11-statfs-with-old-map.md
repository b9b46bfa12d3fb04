# WRONG-11: statfs omitted added shards

- **Found by:** an independent tester of the clients.
- **Symptom:** With a `topology.toml` from before `add-shards`, `statfs` sometimes summed only the old shards, and `mkdir
  --shard` refused the new ones.
- **Cause:** It stopped at the known shard count while the announced map was still being fetched.
- **Fix:** It goes on to the next shard until the core fails that with `NoSuchShard`, which takes a map that was requested
  after the call.
- **Tests:** The reproducer, and `each_statfs_of_an_unknown_shard_fails_only_after_a_new_map` in
  `crates/client/client-core/tests/scripted/members.rs`.
- **Cost:** One more round trip for each `statfs`.
