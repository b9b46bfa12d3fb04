# LOSS-65: A write with `O_APPEND` and `O_SYNC` was not durable

**Found.** An independent tester of the mount. After such a write had returned, a second mount still had the old size.

**Cause.** A descriptor with `O_APPEND` gets `FOPEN_DIRECT_IO`. The kernel sends an fsync for `O_SYNC` and `O_DSYNC` only on its cached path, so
the mount neither synced the object nor reported the size.

**Fix.** On such a descriptor, the write request does what an fsync does before it replies.

**Test.** `synchronous_append_returns_once_its_size_is_saved` in tests/mount/data.rs. It observes the size, not the sync of the object.
