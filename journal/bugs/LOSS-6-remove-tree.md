# LOSS-6: `rm -r` emptied a directory that had been moved out of the tree

**Found.** An independent tester of the clients. While the command worked in one subdirectory, another was moved elsewhere. It
lost all its files, including one that was created after the move.

**Cause.** `remove_tree` kept the ids of the subdirectories, and later emptied them by id.

**Fix.** After it reads a page, and before each rmdir, it looks up every name from the top of the tree to that directory, and
leaves a directory that has moved, with all below it. So it removes only names that were listed while they were below the path,
which is stricter than rm(1).

**Test.** tests/reproducers/clients/remove-tree-empties-moved-directory.py, and
`removal_of_a_tree_stops_inside_a_directory_that_moves` in tests/fs/races.rs.

**Cost.** One more round trip for each page and each rmdir, with one lookup for each level of depth.
