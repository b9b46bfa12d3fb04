# WRONG-126: a mapping of a growing file gave `SIGBUS`

**Found** by an independent tester of the fixes. It was a regression of 5986fef0, and in no release.

**Symptom.** Several processes on one mount called `fstat`, mapped that size and read the last byte, while another mount appended. All but one died within seconds.

**Cause.** Before a reply raises the size, the mount discards the last cached page. That makes the kernel ignore every pending getattr reply, although the caller still sees its size. Only the
discarding request refreshed the kernel's size, and another reader's discard made the kernel ignore that refresh too.

**Fix.** Once a file has had cached pages, each getattr whose size exceeds what the kernel is known to have reached takes a lock of the file, discards and refreshes. No discard of another getattr then overlaps the refresh.

**Cost.** Such getattrs of one growing file run in turn, each with one more internal getattr. That was not timed, and no independent tester has tried the fix.

**Test.** `data/mapping-of-growing-file-gives-sigbus.py`.
