# LOSS-71: A local writer hid another mount's extension

**Found.** An independent tester of file contents. A read after an `open` or a lock ended early in 80 of 100 rounds, and locked writers overwrote each other's
records.

**Cause.** The kernel discards the reply to a getattr if a write has ended since the request. Beside a busy writer it never applied the new size.

**Fix.** The mount tracks the size that the kernel is certain to have. If an `open` or a lock measures another length while the file has a local writer, the
mount calls `utimensat` on its own inode, and answers that setattr with the attributes and no change. The kernel holds the inode's lock meanwhile, and always
applies that reply. A read at the end of the file starts the same correction in the background.

An empty `FUSE_NOTIFY_STORE` does not work: `fuse_write_update_attr` raises the size only for a positive byte count, and a store of the last byte could
overwrite a dirty mapped page. Holding back the writes does not either, because an extending one sets `FUSE_I_SIZE_UNSTABLE` until its reply.

**Cost.** One internal call for each such change. `inotify` reports it as `IN_ATTRIB`.

**Test.** tests/reproducers/data/local-writer-hides-remote-extension.py
