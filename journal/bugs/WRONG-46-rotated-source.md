# WRONG-46: another tree at the path of the source resumed its import

- **Found by:** an independent tester of the clients, as a lead.
- **Symptom:** Both trees were merged, with exit code 0.
- **Cause:** The marker named a tree only by its path.
- **Fix:** It also has the inode number and birth time of the root, and digests as for a pipe. One of the two must match. A
  listing file is still named by its path alone, because a correction may rewrite all of it.
- **Test:** `another_tree_at_the_path_of_the_source_does_not_resume` in `tests/fs/transfer.rs`.
