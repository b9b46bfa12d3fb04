# WRONG-126: a mapping of a growing file gave `SIGBUS`

**Found** by an independent tester of the fixes. It is a regression of 5986fef0, which `8d901c25` does not have. Partly fixed.

**Symptom.** Several processes on one mount called `fstat`, mapped that size and read the last byte, while another mount appended. All but one died within seconds.

**Cause.** Before a reply raises the size, the mount discards the last cached page. That makes the kernel ignore every pending getattr reply, although the caller still sees its size. Only the
discarding request refreshed the kernel's size, and another reader's discard made the kernel ignore that refresh too.

**Fix.** Once a file has had cached pages, each getattr whose size exceeds what the kernel is known to have reached takes a lock of the file, discards and refreshes. No discard of another getattr then overlaps the refresh.

**What remains.** The script showed the bug in every run before this fix. With it, it did in 2 of 80 runs on busy cores, and probably in one of 12 more, whose output was not kept. The cause is not traced. One candidate is that the
kernel applies the previous holder's reply during the next holder's refresh, and so ignores that. A setattr's reply is never ignored, but needs the inode's lock, which the getattr's caller may hold.
5986fef0 stays, because without it readers silently get zeros.

**Cost.** Such getattrs of one growing file run in turn, each with one more internal getattr. That was not timed, and no independent tester has tried the fix.

**Test.** `data/mapping-of-growing-file-gives-sigbus.py`, as an expected failure that usually misses its race.
