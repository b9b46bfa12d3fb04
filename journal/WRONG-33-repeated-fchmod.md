# WRONG-33: every `fchmod` gave `ESTALE` after a remote chgrp

**Found.** An independent tester of the mount, as a regression of the WRONG-13 fix, with `--cache-timeout`.

**Cause.** The mount refused the call until the kernel had the new group. With caching it only expires the kernel's copy, and
`fchmod` never fetches a new one.

**Fix.** The mount reads the mode argument of the `fchmod` from `/proc/PID/syscall`, and restores the setgid bit if the caller
asked for it. The call needs no repetition.

**Test.** tests/reproducers/mount/cached-mount-repeats-estale-for-fchmod.py.

**Limit.** If the mount may not trace the caller and cannot refresh the kernel's copy, the call still gives `ESTALE` until a `stat`.
