# WRONG-41: export of replaced directory gives enoent

- **Found by:** an independent tester of the clients.
- **Symptom:** `export PATH` can give `ENOENT` while renames replace that directory.
- **Cause:** By the code, `export_tree` resolves the path and reads the inode without `call_on_path`.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/clients/export-of-replaced-directory-gives-enoent.py`, an expected failure.
