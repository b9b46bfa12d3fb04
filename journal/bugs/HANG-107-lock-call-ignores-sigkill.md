# HANG-107: a lock call ignored SIGKILL during an outage

**Found** by an independent tester of the mount.

**Symptom.** A process in `flock` on a stopped shard ended only at `--timeout`, whatever its signals.

**Cause.** Only the wait for another holder could be interrupted, not the request to the shard.

**Fix.** That request runs in a task of its own. A fatal signal ends the call at once. Any other ends a call that may wait after 0.5 s, unless it changes a lock of its owner,
which could not be undone. The task releases a lock that is granted after its caller has left. Without the 0.5 s, a profiler's signals could undo every grant.

**Tests.** tests/reproducers/data/lock-call-ignores-sigkill-during-outage.py and interrupted-lock-call-keeps-late-grant.py.
