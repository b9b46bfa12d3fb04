# OTHER-2: the handle of a lost inode stops all reclamation

- **Found by:** an independent tester of backups and operator commands.
- **Symptom:** after `discard-damage` gave up an open file, the unlinked files of dead clients on its shard were never reclaimed.
- **Cause:** a close needed the inode and a positive open count, so each sweep ended at that handle. A recreated directory had the
  same effect.
- **Fix:** a close deletes its handle in either case.
- **Test:** `crates/service/replica/tests/replica/lost_inodes.rs`.
- **Cost:** none.
