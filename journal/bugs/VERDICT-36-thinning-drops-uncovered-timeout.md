# VERDICT-36: thinning dropped the only timeout that starvation did not explain

- **Found by:** an independent tester of the harness, by reading.
- **Symptom:** With over 1,024 expiries, a `violation` could become `inconclusive`.
- **Cause:** Every second expiry was dropped, whatever its load process and shard.
- **Fix:** An expiry is dropped only shortly after a kept one of the same load process and shard. Every second one is dropped only if over 768 such pairs have timeouts.
- **Test:** `expiries_keep_the_only_timeout_of_a_shard`.
