# HANG-50: a member without a record in the map blocked a drain

**Found by** an independent tester of the operator's tools.

**Symptom.** After a kill at the start of a rebuild, its target could never be drained or removed.

**Cause.** `placement.toml` had the member's host, but `topology.toml` was not written yet. Only a record of the map can
be marked as removed.

**Fix.** Loading the state drops each host whose member has no record. Nobody else knows of it, because the state is
published after both writes.

**Test.** The reproducer `kill-between-state-files-blocks-drain.py`.
