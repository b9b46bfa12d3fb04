# LOSS-36: import misses swapped directory

- **Found by:** an independent tester of the clients.
- **Symptom:** If a listed directory of a live tree is exchanged for another, `import` reads its subdirectories from the other tree. It misses files, puts private names under an open mode, and exits with 0.
- **Cause:** By the code, `list_descendant` opens each directory again by path, and does not compare its inode with that of the emitted entry.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/clients/import-misses-swapped-directory.py`, an expected failure.
