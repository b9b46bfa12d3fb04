# WRONG-56: an export splits a file that gets its second name meanwhile

- **Found by:** an independent tester of the clients, as a lead.
- **Symptom:** Both names are listed as separate files, with exit code 0. The import of a live tree split them too, and reported only
  that the new name's directory had changed.
- **Cause:** Both remembered the path only of a file that had several names when it was read.
- **Fix:** They remember every file's path, beyond 128 MiB in a B-tree under `TMPDIR`, and consult those of files with one name when
  a file has several. A set of inode ids would be smaller, but could only omit the new name, and a rename can put that over a name that existed throughout.
- **Test:** `tests/reproducers/clients/export-splits-newly-linked-file.py`, and in `crates/client/transfer`
  `name_that_is_added_during_the_walk_is_a_hard_link` and `latest_path_is_found_with_any_memory_limit`.
- **Cost:** An export of 3 million files took 50 s instead of 44 s, and 276 MiB instead of 89 MiB (one run of a test build, on shared cores).
  Beyond about a million files, it uses space under `TMPDIR` (OTHER-62). The crate `redb` is a new dependency.
