# WRONG-8: a deleted inode had outdated attributes

**Found.** An independent audit of the promises. A `stat` beside another client's rmdir gave the size from before a completed
unlink.

**Cause.** For an inode that the service had deleted, the mount answered from the attributes that it had last seen.

**Fix.** A leader keeps its latest deleted inodes in memory, with their extended attributes and last parents, and `get_deleted`
reads them. A deleted inode never changes, so that copy is never stale. The mount merges the stripes of a striped directory.
Without a copy it answers `ESTALE`. It fetches the copy 10 ms after its own removal of an inode that the kernel still holds.
Plain `ESTALE` was rejected, because the kernel retries a path only once and `fstat` never.

**Test.** tests/reproducers/mount/stat-during-rmdir-returns-stale-size.py, and the first two tests of
tests/mount/deleted_inodes.rs.

**Cost.** A new operation on the wire, about 4 MiB for each leader, and one copy of a record for each deletion. Its effect on
throughput was not measured.
