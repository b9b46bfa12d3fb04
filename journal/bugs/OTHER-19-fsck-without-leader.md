# OTHER-19: fsck exits with 4 if a shard has no leader

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** with two of three replicas down, `fsck` exited with 4 instead of 3 and named no unverified replica.
- **Cause:** an error of the scan replaced the whole report.
- **Fix:** the report keeps the verifications and states the error, and is then inconclusive.
- **Test:** `tests/reproducers/backup/fsck-exits-with-4-without-leader.py`.
- **Cost:** none.
