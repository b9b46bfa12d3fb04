# HANG-68: import into existing directory of source

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** An import through a mount copies its own destination, possibly without end, if that empty directory existed before.
- **Cause:** The reader examines the destination before the marker is written, and lists it after it has been filled.
- **Fix:** The reader looks for the marker again once it has read a directory's first name. The marker precedes every entry.
- **Cost:** One `listxattr` for each directory that has entries. The copy may contain the destination as an empty directory.
- **Test:** `tests/reproducers/clients/import-into-existing-directory-of-source.py`.
