# HANG-70: moved directory lookup blocks healthy parent

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** While a rename on the mount waits for a stopped shard, one `stat` of a directory that another client has moved blocks creates, listings and lookups in its healthy parent.
- **Cause:** The mount delays that lookup until the rename ends, and its caller holds the kernel's lock of the parent.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/mount/moved-directory-lookup-blocks-healthy-parent.py`, an expected failure.
