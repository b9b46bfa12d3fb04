# WRONG-36: late checkpoint reopens finished import

- **Found by:** an independent tester of the clients.
- **Symptom:** A suspended import recreates its marker after a repetition has finished. The next repetition then restores removed files instead of failing with `EEXIST`.
- **Cause:** By the code, `store_checkpoint` also creates the marker instead of only replacing it.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/clients/late-checkpoint-reopens-finished-import.py`, an expected failure.
