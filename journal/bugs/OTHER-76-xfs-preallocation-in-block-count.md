# OTHER-76: The block count included the speculative preallocation of XFS

**Found.** An independent tester of file contents. A file of 70 MiB had blocks for 127 MiB.

**Cause.** The report measures the open object, and the count never falls.

**Fix.** A report counts no more blocks than the length needs, or than the mount's own `fallocate` has reserved.

**Test.** tests/reproducers/data/xfs-preallocation-inflates-block-count.py
