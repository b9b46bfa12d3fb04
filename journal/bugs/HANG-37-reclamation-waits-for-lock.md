# HANG-37: one in-doubt lock stops the reclamation of handles

- **Found by:** an independent tester of transactions, from the code; a developer reproduced it.
- **Symptom:** while one open file was locked by a transaction whose deciding shard was down, no later dead client of the shard
  was evicted.
- **Cause:** the only task that reclaims handles waited for the lock.
- **Fix:** it leaves a handle with an overdue lock to a later sweep.
- **Test:** `crates/service/replica/tests/replica/outages.rs`.
- **Cost:** none.
