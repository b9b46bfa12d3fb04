# HANG-13: retries of a chmod block the healthy stripes

- **Found by:** an independent tester of transactions.
- **Symptom:** while the flushes of one stripe stalled, one chmod blocked the other stripes 100 ms longer in each attempt.
- **Cause:** the stalled leader answered fetches and pings, so the transaction prepared again after each wound.
- **Fix:** while an aborted prepare is not saved, its shard answers no fetch or ping and starts no transaction. The fetch of a
  retry also waits for log space. The call thus waits without locks.
- **Test:** `crates/service/replica/tests/replica/outages.rs`.
- **Cost:** none on a shard whose flushes are faster than a wound.
