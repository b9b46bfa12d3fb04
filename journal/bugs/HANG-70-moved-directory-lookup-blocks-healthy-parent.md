# HANG-70: moved directory lookup blocks healthy parent

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** While a rename on the mount waits for a stopped shard, one `stat` of a directory that another client has moved blocks creates, listings and lookups in its healthy parent.
- **Cause:** The mount delays that lookup until the rename ends, and its caller holds the kernel's lock of the parent.
- **Fix:** The lookup waits for at most 5 s, or 1 s once another call requests the parent's attributes. The kernel then repeats the call, which waits in its first request, without a lock.
- **Test:** `tests/reproducers/mount/moved-directory-lookup-blocks-healthy-parent.py`, with and without caching.
- **Cost:** The kernel does not repeat a `mkdir` of the moved name, so that gives `ESTALE` after this timeout (WRONG-34).
