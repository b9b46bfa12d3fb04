# HANG-33: a read of a striped directory waited for an unrelated shard

- **Found by:** an independent tester of transactions.
- **Symptom:** `stat` and `readdir` timed out while their session had a provisional mutation on a stopped shard without a
  stripe.
- **Cause:** They waited like a mutation, for the provisional mutations on all other shards.
- **Fix:** They wait only for those on the shards of the stripes.
- **Tests:** `read_of_all_stripes_ignores_a_provisional_mutation_on_a_shard_without_a_stripe` in
  `crates/client/client-core/tests/scripted/stripes.rs`, and the reproducer.
