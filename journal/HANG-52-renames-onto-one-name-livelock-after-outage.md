# HANG-52: renames onto one name livelock after outage

- **Found by:** an independent tester of transactions and imports.
- **Symptom:** After an outage of the target's shard of 5 to 7 s, a third or more of 1,024 renames onto one name deadlock repeatedly and time out.
- **Cause:** Each stall doubles the batch of running renames, which keeps running afterwards.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/transactions/renames-onto-one-name-livelock-after-outage.py`, an expected failure.
