# OTHER-30: the mount read its callers' system calls

**Found.** An independent tester of the mount. The manual of 7c3aa55b promised reads of only `status` and `uid_map`.

**Cause.** Five fixes used `/proc/PID/syscall` or `/proc/PID/stat`.

**Fix.** Each has a replacement:

| Use | Replacement |
|---|---|
| A chown removes a capability | The removal is a part of the setattr (SECURITY-11). |
| A `stat` holds no lock | The wait for a lock continues while other requests explain it (WRONG-17). |
| The CPU time of a setattr's caller | The state in `status`, or the inode's lock (SECURITY-5). |
| A call creates a name | Its lookup waits for pending renames (WRONG-34). |
| The mode of an `fchmod` | One `ESTALE` (WRONG-33). |

**Open.** The replacement for the CPU time deadlocked (HANG-72), so the mount reads `stat` again once that wait has lasted 250 ms.
tests/reproducers/mount/mount-reads-cpu-time-of-busy-caller.py is an expected failure.

**Test.** tests/reproducers/mount/mount-reads-system-call-arguments.py.

**Cost.** The last two replacements are incomplete, so a part of WRONG-33 and of WRONG-34 is open on every mount.
