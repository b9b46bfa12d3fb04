# LOSS-99: with witnesses, two processes of one member both commit

**Found by** an independent tester of machines and partitions.

**Symptom.** A partition cut off the leader and a follower, and the operator replaced the follower's machine in place. A witness then rebooted and reached only the old side. The old leader
was elected with the old process of the replaced member, and both sides saved a create of one name.

**Cause.** The new process had joined on the answers of one replica and the witnesses. So only the witnesses fenced the old process from the old leader, and they kept the processes in memory.

**Fix.** A witness saves the sender's process in its record before it answers a restart query, and knows those processes again after a restart. The field follows the others, where earlier
releases wrote zeros, so the format keeps its version. `crates/testing/models/tests/replication/duplicate_process.rs` checks the rule, and refutes an answer before the write.

**Test.** `tests/reproducers/replication/witness-restart-lets-both-sides-commit.py` and `witness-restart-elects-abandoned-log.py`.

**Cost.** A replica's restart waits for one more write of each witness. Process ids begin with the machine's uptime, so after a reboot of the site the replicas must raise theirs above the saved ones.
If the witnesses return only later, that costs one election.

**What remains.** An independent tester of the fix showed that a witness on a blank disk has no record of the new process, and counts at once for the old leader
(`replication/blank-witness-lets-both-sides-commit.py`, `replication/blank-witness-confirms-stale-read.py`). `8d901c25` fails both too. No fix for that has been attempted.
