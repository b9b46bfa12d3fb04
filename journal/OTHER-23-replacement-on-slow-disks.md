# OTHER-23: `replace-replica` always failed with flushes of 1 s

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** On a healthy shard the command failed with "keeps its disk", long before its `--timeout`.

**Cause.** The delay before the next inclusion counted from the proposal of the first exclusion, so it had passed at the
commit. The second exclusion then waited for an inclusion, within a fixed 5 s.

**Fix.** The delay counts from the commit. The agent waits up to 60 s for the commit of an accepted first exclusion, and
adds three times its latency to the timeout of the second. These timeouts do not depend on `--timeout`.

**Test.** The reproducer `replace-replica-fails-on-slow-disks.py`.

**Cost.** On slow disks a server may stay stopped for longer before its erasure is refused.
