# HANG-47: failing renames onto one directory run one at a time

- **Found by:** a developer, while fixing HANG-45.
- **Symptom:** with up to 20 ms between replicas, half of 1,000 renames onto a non-empty directory timed out if its inode was on their origin.
- **Cause:** a call that fails kept the exclusive locks that it had requested before it found the error, so each prepare waited for the previous one.
- **Fix:** every execution without effects needs only shared locks. If the call would succeed on the locked values, the deciding shard
  finds a lock missing and aborts the attempt, as for any wrong prediction.
- **Tests:** `failing_renames_onto_one_name_run_concurrently` in `crates/service/replica/tests/replica/contention.rs`, and
  `tests/reproducers/transactions/failing-renames-onto-inode-of-origin-time-out.py`.
- **Cost:** none.
