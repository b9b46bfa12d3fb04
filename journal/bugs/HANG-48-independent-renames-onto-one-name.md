# HANG-48: independent renames onto one name run one at a time

- **Found by:** an independent tester of transactions.
- **Symptom:** with up to 20 ms between replicas, 640 of 1,000 renames onto one name timed out, although all inodes were on its shard.
- **Cause:** the origin's queue of HANG-36 also held renames that outdate no lock set.
- **Fix:** the queue is gone ([HANG-52](HANG-52-renames-livelock-after-outage.md)). These renames take the ordinary route, on which the
  shard of the target decides them concurrently.
- **Tests:** `renames_that_outdate_no_lock_set_run_concurrently` in `crates/service/replica/tests/replica/contention.rs`, and
  `tests/reproducers/transactions/independent-renames-onto-one-name-time-out.py`.
- **Cost:** none.
