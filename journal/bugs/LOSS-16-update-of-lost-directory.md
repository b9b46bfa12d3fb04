# LOSS-16: a transaction stays in doubt after discard-damage

- **Found by:** an independent tester of backups and operator commands.
- **Symptom:** a committed mkdir was in doubt when its parent's inode was given up. It never resolved, `fsck --repair` could not
  run, and `restore` rejected a backup that had succeeded.
- **Cause:** the update of an absent directory counted as a malformed record, both in the leader and in the restore.
- **Fix:** such an update leaves the inode absent, and `fsck --repair` recreates it from its entries. Leader and restore share
  that code, so existing backups of this state restore too. No other effect needs an old value.
- **Test:** `crates/service/replica/tests/replica/lost_inodes.rs`, and
  `tests/reproducers/backup/discarded-directory-blocks-transaction.py`, which includes the restore.
- **Cost:** none.
