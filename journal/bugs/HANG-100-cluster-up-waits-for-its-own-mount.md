# HANG-100: `cluster up` waited for a mount of the stopped cluster

**Found** by an independent tester, whose mountpoints were beside the directory of a cluster with simulated disks. The command took over 120 s.

**Cause.** The agent looks for a reusable base image in every sibling of that directory. Each lookup below such a mount waited for its `--timeout`.

**Fix.** It skips mountpoints, from which it could not link an image anyway.

**Test.** `tests/reproducers/mount/cluster-up-waits-for-sibling-mount.py`.
