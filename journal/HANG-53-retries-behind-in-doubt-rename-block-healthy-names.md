# HANG-53: retries behind in doubt rename block healthy names

- **Found by:** an independent tester of transactions and imports.
- **Symptom:** One chmod of a striped directory, or one rmdir, behind a rename that is in doubt blocks the other names of its directory throughout the outage of an unrelated shard.
- **Cause:** The call takes its locks again after each wound, each time for 100 ms longer.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/transactions/retries-behind-in-doubt-rename-block-healthy-names.py`, an expected failure.
