# LOSS-83: the purge example deleted new files, also outside its tree

- **Found by:** an independent tester of the clients.
- **Symptom:** `purge.py` deleted a log that had just been rotated, and followed a symlink that had replaced a subdirectory.
- **Cause:** It checked the id from an old listing, and then removed and descended by path.
- **Fix:** It descends by id, and checks that each ancestor still has its name. It looks a file up just before its removal, and renames it to a
  random name. That returns the id of what has moved. Only the expected inode is unlinked, and any other gets its name back. The libraries have
  `rename_entry` and `unlink_entry` for this.
- **Not chosen:** A lookup and a plain unlink leave a short race. An unlink with an expected id would need a new wire version.
- **Cost:** Two mutations for each removed file. A file that replaces an old one within that race lacks its name for one round trip.
- **Tests:** `leases/purge-example-deletes-new-file.py` and `leases/purge-example-races-with-rotation.py`.
