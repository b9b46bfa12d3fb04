# LOSS-83: the purge example deleted new files, also outside its tree

- **Found by:** an independent tester of the clients.
- **Symptom:** `purge.py` deleted a log that had just been rotated, and followed a symlink that had replaced a subdirectory.
- **Cause:** It checked the id from an old listing, and then removed and descended by path.
- **Fix:** It descends by id, and checks that each ancestor still has its name. It removes a file with the new operation `unlink_expected`, which
  fails unless the name still refers to the inode that it has checked. C and Python have that as `unlink_entry`.
- **Tried in vain:** A lookup and a plain unlink leave a short race. A first fix renamed the file to a random name, and unlinked that only if the expected
  inode had moved. A second tester found that it failed with `ENOSPC` on a full shard, where a purge is needed most.
- **Cost:** A new last variant of `Operation`, so the servers must be upgraded before the purge. A write just after the check of the mtime still goes unnoticed,
  as with any purge on POSIX.
- **Tests:** `leases/purge-example-deletes-new-file.py`, `leases/purge-example-races-with-rotation.py` and `leases/purge-example-fails-on-full-shard.py`.
  The simulator's mount calls include the operation.
