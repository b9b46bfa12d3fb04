# LOSS-66: The holder of a reclaimed lock could still destroy the contents

**Found.** An independent tester of the mount. After `cluster evict`, the holder's `ftruncate` failed with `ESHUTDOWN` but emptied the object,
although another mount had got the lock. Its `fallocate` succeeded.

**Cause.** Only reads and writes checked the validity of the file's locks.

**Fix.** A truncation and `fallocate` check it too, and fail with `EIO`.

**Test.** `evicted_holder_can_neither_truncate_nor_punch_a_hole` in tests/mount/file_locks.rs.
