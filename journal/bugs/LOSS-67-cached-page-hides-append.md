# LOSS-67: A cached page hid an append after another mount's truncation

**Found.** An independent tester of the mount.

**Cause.** The kernel drops the pages at the size that it last saw, but the append goes to the end of the object.

**Fix.** If an append started before the kernel's offset, the mount discards the file's pages before it replies. It skips that if nothing
was read or cached since the last discard, because the kernel's size stays too high until a getattr.

**Still open.** In Linux's `fs/fuse/file.c`, `generic_write_checks` takes the offset from the cached size before any request is sent, unless the write-back cache is
on, which ignores other mounts' sizes. `fuse_write_flags` omits `RWF_APPEND`, so such a write looks like a `pwrite`, and treating it as an append would misplace
real ones. The reply has only a byte count, so it cannot correct the file offset. If `fcntl` set `O_APPEND`, the writer holds a page lock that a discard would wait for.

**Test.** `cached_page_does_not_hide_an_append_after_a_truncation_by_the_other_mount` in tests/mount/data.rs.
