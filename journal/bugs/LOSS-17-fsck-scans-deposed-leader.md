# LOSS-17: fsck scans a deposed leader

- **Found by:** an independent tester of backups and operator commands.
- **Symptom:** `fsck --repair` removed a saved name whose inode a partitioned former leader lacked, and did not print that
  removal.
- **Cause:** the check that no shard had changed read the applied LSN of the scanned replica, without confirming that it still
  led. Corrections were printed only if all shards accepted theirs.
- **Fix:** that check is now an empty batch of corrections, which the leader answers only if it has executed nothing since the
  scan and a quorum confirms its leadership. The corrections of each shard are printed once they are saved.
- **Test:** `tests/reproducers/backup/fsck-scans-deposed-leader.py`.
- **Cost:** one round of heartbeats for each check.
