# WRONG-67: a refused `fallocate` cleared setuid

**Found by** an independent tester of the fixes to the mount and to imports.

**Symptom.** The first `fallocate` or `copy_file_range` on a mount cleared setuid and setgid although it failed, or gave
`EPERM` instead of `EOPNOTSUPP`.

**Cause.** The fix of WRONG-61 took every setattr without changes for `chown(-1, -1)`. The kernel sends the same request
before those two calls.

**Fix.** They need a descriptor that is open for writing, so that request had no effect while the mount had one. That is
now only the fallback of the fix of WRONG-71.

**Test.** `tests/reproducers/mount/failed-fallocate-clears-setuid.py`.
