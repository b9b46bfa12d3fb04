# WRONG-31: an export split two old hard links

**Found.** An independent tester of the clients. A third link that was added during an export made the second old name a separate
file.

**Cause.** The export counted an inode's names down from the first link count that it saw, and then forgot the inode. The import
of a tree did the same.

**Fix.** An inode that had several names is remembered to the end, and is recognized whatever its link count is by then.

**Test.** tests/reproducers/clients/export-splits-hard-links.py.

**Cost.** One path in memory for each file with several names, also after all were seen.
