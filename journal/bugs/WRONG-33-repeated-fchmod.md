# WRONG-33: every `fchmod` gave `ESTALE` after a remote chgrp

**Found.** An independent tester of the mount, as a regression of the WRONG-13 fix, with `--cache-timeout`.

**Cause.** The mount refused the call until the kernel had the new group. With caching it only expires the kernel's copy, and
`fchmod` never fetches a new one.

**Fix.** The mount refreshes the kernel's copy before it refuses the call, also with caching and without `CAP_DAC_READ_SEARCH`. The
kernel repeats every kind of chmod but `fchmod` by itself.

**Open.** The first `fchmod` gives `ESTALE`. `setattr_prepare` (fs/attr.c) removes the setgid bit before any request, so only the
call's argument shows whether it was asked for. An earlier fix read that from `/proc/PID/syscall`, which the manual rules out (OTHER-30).

**Test.** In tests/reproducers/mount: cached-mount-repeats-estale-for-fchmod.py and unprivileged-fchmod-repeats-estale.py.
fchmod-gives-estale-once.py is an expected failure.
