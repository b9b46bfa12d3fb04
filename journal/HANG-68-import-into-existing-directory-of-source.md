# HANG-68: import into existing directory of source

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** An import through a mount copies its own destination, possibly without end, if that empty directory existed before.
- **Cause:** The reader examines the destination before the marker is written, and lists it after it has been filled.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/clients/import-into-existing-directory-of-source.py`, an expected failure.
