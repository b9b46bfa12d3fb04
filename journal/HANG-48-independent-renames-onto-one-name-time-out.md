# HANG-48: independent renames onto one name time out

- **Found by:** an independent tester of transactions and imports.
- **Symptom:** Renames onto one name whose inodes are on the shard of the target run one at a time. With up to 20 ms between replicas, most of 1,000 time out.
- **Cause:** The queue of HANG-36 also takes renames that outdate no prediction. Commit `7c3aa55b` finishes all in 0.6 s.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/transactions/independent-renames-onto-one-name-time-out.py`, an expected failure.
