# OTHER-53: a refused import left its marker in another user's directory

- **Found by:** an independent tester of the clients, as a lead.
- **Symptom:** A user's import into another user's empty directory with mode 777 failed with `EPERM`. Its marker remained, so the owner's import failed with `EEXIST`.
- **Cause:** The marker needs only write permission, but the entries and the mode need ownership.
- **Fix:** The import checks the owner before it creates the marker.
- **Test:** `refused_import_leaves_no_marker_in_a_directory_of_another_user` in `tests/fs/transfer.rs`.
