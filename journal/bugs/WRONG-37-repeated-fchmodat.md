# WRONG-37: `fchmodat2` and `chmod` of `/proc/self/fd/N` kept giving `ESTALE`

**Found.** An independent tester of the mount, with `--cache-timeout`, after another client's chgrp.

**Cause.** The first fix of WRONG-33 recognized only `fchmod`. The kernel's retry of the other calls looks up nothing.

**Fix.** That of WRONG-33: the mount refreshes the kernel's copy, so the retry succeeds.

**Test.** tests/reproducers/mount/cached-mount-repeats-estale-for-fchmodat.py.
