# OTHER-62: a large export failed without space under `TMPDIR`

- **Found by:** an independent tester of the fixes to the mount and to imports, as a lead.
- **Symptom:** An export, or the import of a tree, exited with 4 once its paths exceeded 128 MiB, if `TMPDIR` was full or absent.
- **Cause:** The fix of WRONG-56 keeps every file's path there, in case the file gets a second name.
- **Fix:** Without space it discards those paths, and keeps a bit for each file. It fails only if one of them does get another name, which it could otherwise only list as a separate file.
- **Test:** `tests/reproducers/clients/large-export-needs-tmpdir.py`, and `only_a_new_name_of_a_discarded_path_fails` in `crates/client/transfer`.
- **Cost:** One entry of a hash table for each run of 64 inode numbers in use.
