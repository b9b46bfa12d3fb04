# HANG-58: prepares for a stalled shard use up the waiters of a healthy one

- **Found by:** an independent tester of transactions.
- **Symptom:** while the flushes of one shard stalled, 80,000 rmdirs were prepared on their healthy origin, which then refused every call.
- **Cause:** the stalled leader answered each fetch whose values were saved, so the fetch window did not bound the prepares.
- **Fix:** the answer to a fetch or a ping waits for the entries that were executed 0.5 to 1 s earlier. Later calls thus wait for the fetch
  window, and are refused before they take the waiters of other calls.
- **Test:** `no_call_is_prepared_for_a_shard_whose_flushes_have_stalled` in `crates/service/replica/tests/replica/contention.rs`.
- **Cost:** on a shard whose flushes take over 0.5 s, a fetch can wait for the flush in progress.
