# LOSS-36: an import read subdirectories from another tree

- **Found by:** an independent tester of the clients.
- **Symptom:** After `mv current previous; mv staged current`, most files were missing and private names were in public
  directories, with exit code 0.
- **Cause:** That of LOSS-35.
- **Fix:** That of LOSS-35. The import now has all files of the tree that it began with.
- **Test:** `exchanged_directory_is_listed_by_descriptor_or_reported` in `crates/client/transfer/src/tree.rs`, and
  `tests/reproducers/clients/import-misses-swapped-directory.py`. The script required missing files to count a run, so it now
  accepts a complete import, and rejects any name of the other tree.
