# LOSS-67: A cached page hid an append after another mount's truncation

**Found.** An independent tester of the mount.

**Cause.** The kernel drops the pages at the size that it last saw, but the append goes to the end of the object.

**Fix.** If an append started before the kernel's offset, the mount discards the file's pages before it replies. It skips that if nothing
was read or cached since the last discard, because the kernel's size stays too high until a getattr.

**`RWF_APPEND`.** In Linux's `fs/fuse/file.c`, `generic_write_checks` takes the offset from the cached size before any request is sent, and `fuse_write_flags` omits that
flag. So the write looked like a `pwrite`, and overwrote what another mount had appended. For each write, the mount now reads the flags of the caller's
`pwritev2` from `/proc/TID/syscall`. That also covers `RWF_NOAPPEND`. In a test of two processes, the read took about 4 µs. Comparing the offset with the object's length first
would be cheaper, but would miss an append that races with the comparison. A first version inspected only the writes at the size that it believed the kernel to have, and a
second tester lost records while an `open` corrected that size (tests/reproducers/data/open-makes-append-flag-overwrite.py).

**Still open.** Nothing else distinguishes the two calls, so the mount can neither fix nor refuse an `RWF_APPEND` whose caller it cannot inspect: one in an outer PID namespace, one
that it may not trace, a 32-bit program, or `io_uring`. Their long appends can also [tear](WRONG-84-split-append-tears.md). The reply has only a byte count, and no errno restarts the
call, so it cannot correct the file offset of any append. Unless `open` had `O_APPEND`, the writer may hold a page lock that a discard would wait for, so the misplaced page is dropped
only after the reply.

**Test.** `cached_page_does_not_hide_an_append_after_a_truncation_by_the_other_mount` in tests/mount/data.rs, and tests/reproducers/mount/append-flag-overwrites-other-mount.py.
The open part has tests/reproducers/mount/hidden-caller-append-overwrites-other-mount.py.
