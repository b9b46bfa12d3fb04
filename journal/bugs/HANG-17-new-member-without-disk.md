# HANG-17: a restarted agent never created the disk of a new member

**Found by** an independent tester of clusters on several machines.

**Symptom.** An agent was killed between storing a new member and creating its disk. After the restart, that server
failed at every start.

**Cause.** The restart opened every placed server, so the reconciliation did not see a new one.

**Fix.** A member that has neither a disk nor a log file is left to the reconciliation.

**Test.** `agent_that_restarts_before_it_has_created_a_new_disk_creates_it` in `tests/cluster/disks.rs`.
