# LOSS-3: a mutation overtook a provisional one that had timed out

- **Found by:** independent testers of the clients and of recorded histories.
- **Symptom:** "Create the new file, unlink the old" on two shards left neither, if the first shard was down for longer than
  the timeout.
- **Cause:** One set of ordinals served both fsync, which may return at the timeout, and the order across shards, which may
  not.
- **Fix:** The order has its own set, `unsaved_ordinals`, which a mutation leaves only with its final result.
- **Tests:** `mutation_of_another_shard_shares_the_outcome_of_a_provisional_one_that_timed_out` in
  `crates/client/client-core/tests/scripted/timeouts.rs`, and the reproducer.
- **Cost:** A session with a provisional mutation on a stopped shard can mutate no other shard until that one returns. Its
  calls fail with `Unavailable`.
