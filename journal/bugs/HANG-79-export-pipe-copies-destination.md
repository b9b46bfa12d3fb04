# HANG-79: a piped export made an import copy its own destination

- **Found by:** an independent tester of the clients.
- **Symptom:** `export /data | import - /data/snapshots/first` never ended.
- **Cause:** Only the walk of a tree looked for the import's own marker (HANG-59).
- **Fix:** The import omits a listed directory that has the marker of one of its own attempts, with all below it. The export reads a directory's inode again if it was empty and then has entries, so the marker is always listed before them.
- **Test:** `tests/reproducers/clients/export-pipe-copies-own-destination.py`, and the two tests with this id in `tests/fs/transfer.rs`.
- **Cost:** The export needs one more round trip for each level of the tree. The output of `find` has no marker, so the manual asks for `-prune` there.
