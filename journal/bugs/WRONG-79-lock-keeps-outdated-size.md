# WRONG-79: A new lock left the kernel's size outdated

**Found.** An independent tester of the mount. Two mounts appended in turns under `flock`. The file offset after each write lacked the other
mount's bytes, `RWF_APPEND` overwrote them, and `copy_file_range` omitted them.

**Cause.** A lock only invalidated the kernel's attributes. Those calls use its size without a getattr.

**Fix.** If the file has an object, the mount refreshes the kernel's attributes before it replies to a lock. That adds two internal `fstat` calls to
each such lock; their time was not measured. Appends without a lock remain as LOSS-67.

**Test.** `append_under_a_lock_starts_after_that_of_the_other_mount` in tests/mount/data.rs.
