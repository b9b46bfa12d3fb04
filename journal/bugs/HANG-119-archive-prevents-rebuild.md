# HANG-119: the log's archive prevented a rebuild

**Found** by an independent tester of replication.

**Symptom.** The rebuild of a lost member waited forever for 550 MB, although a machine had room for the shard of 237 MiB.

**Cause.** The required space came from the leader's used bytes. They include the archive, which the leader keeps for the lost member, and which a snapshot omits.

**Fix.** A status has the archive's size. Rebuilds, moves and the displayed progress subtract it.

**Cost.** One more field in the status.

**Tests.** `replication/archive-prevents-rebuild-of-lost-member.py`.
