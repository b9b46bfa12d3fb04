# WRONG-48: the export of an unfinished import looked complete

- **Found by:** an independent tester of the clients, as a lead.
- **Symptom:** The export and its import both ended with 0 and no message.
- **Cause:** The export dropped the marker.
- **Fix:** It keeps the marker and warns. An import of such a source reports an omission, and exits with 5.
- **Test:** `export_of_an_unfinished_import_says_so` in `tests/fs/transfer.rs`.
