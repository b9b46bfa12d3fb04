# OTHER-23: `replace-replica` always failed with flushes of 1 s

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** On a healthy shard the command failed with "keeps its disk", long before its `--timeout`.

**Cause.** The delay before the next inclusion counted from the proposal of the first exclusion, so it had passed at the
commit. The second exclusion then waited for an inclusion, within a fixed 5 s.

**Fix.** The delay counts from the commit. The agent waits for the first exclusion until `--timeout`. The server stays
stopped during the second, so that one gets only 5 s plus three times the latency of the first. If that is too short,
the server starts on its disk again, and both are repeated until `--timeout`.

**Test.** The reproducer `replace-replica-fails-on-slow-disks.py`, which also passed with flushes of 3 s (99 s), and
`erasure_waits_for_its_permission_until_the_timeout` in `tests/cluster/disks.rs`.

**Cost.** On slow disks a server may stay stopped for longer before its erasure is refused.
