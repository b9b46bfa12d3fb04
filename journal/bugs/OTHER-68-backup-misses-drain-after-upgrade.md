# OTHER-68: a backup failed beside a drain after the agents had restarted

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** `cluster backup` exited with 4 on a healthy cluster.

**Cause.** A stalled copy asked for the cluster map over connections that the restart had closed.

**Fix.** The command reconnects to the agents that do not answer. A campaign's backups do not, because they share their
connections with other threads.

**Test.** The reproducer `backup-misses-drain-after-upgrade.py`.
