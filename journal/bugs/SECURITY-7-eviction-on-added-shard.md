# SECURITY-7: an evicted client mutated a shard that was added later

- **Found by:** an independent tester who tried earlier leads.
- **Symptom:** After `cluster evict` and `add-shards`, a create of the evicted session on the new shard was saved.
- **Cause:** An eviction is a record on each shard, and a new shard had none.
- **Fix:** Before it opens the new shards, `add-shards` lists the permanent evictions of an earlier shard and repeats them.
  `evict` reads the shard count again when it has finished, so one of two overlapping commands sees the other.
- **Tests:** The reproducer, and `pages_of_evictions_have_exactly_the_clients_that_an_operator_evicted` in
  `crates/service/replica/tests/replica/sessions.rs`.
- **Cost:** A new admin request. `add-shards` needs one earlier shard with a leader.
