# VERDICT-35: starvation of an unrelated machine dismissed `unjustified-eviction`

- **Found by:** an independent tester of the harness, by reading.
- **Symptom:** 15 s of starvation on any server machine turned the `violation` into `inconclusive`.
- **Cause:** The eviction's expiry named no shard, so every machine counted as needed.
- **Fix:** It names the shard that first evicted the client, or else the only one that has released sessions.
- **Test:** `eviction_names_the_shard_that_ended_the_session`.
- **Limit:** If several shards have released sessions and none has evicted the client, each machine still counts, because the release of any session can
  refuse an old request.
