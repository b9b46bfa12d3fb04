# WRONG-41: the export of a replaced directory gave ENOENT

- **Found by:** an independent tester of the clients.
- **Symptom:** `export PATH` failed while renames replaced PATH.
- **Cause:** It resolved the path once, and then read the inode.
- **Fix:** It uses `call_on_path`.
- **Test:** `tests/reproducers/clients/export-of-replaced-directory-gives-enoent.py`.
