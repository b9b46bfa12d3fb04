# OTHER-68: a backup fails beside a drain if the agents have restarted during it

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** The command takes no new cut after a sole replica has moved, and exits with 4 on a healthy cluster.

**Cause.** The fix of [OTHER-66](OTHER-66-backup-fails-beside-drain.md) calls `refresh_state`, which does not reconnect to restarted agents.

**Open.** No fix was tried.

**Test.** `tests/reproducers/machines/backup-misses-drain-after-upgrade.py` is an expected failure.
