# LOSS-91: a shard on copies overwrites or truncates current disks that return

**Found by** an independent tester of suspicions from the journal. It is what remained of [LOSS-55](LOSS-55-copy-truncates-returned-current-disks.md).

**Symptom.** A shard on older copies had reported its rollback, and the operator put the current disks back one at a time. Each installed a snapshot of the copies, or was truncated to a copy of
running disks, before anybody had accepted a loss.

**Cause.** Elections give the copies later terms, and Raft then replaces the returning logs. The only guard needed a committed first entry of a term in the replaced part, and snapshots had none.

**Fix.** A copy gains no operation before it has begun an era, so the last operation orders two disks whatever their terms are. A leader that may run on a copy names its last operation in appends and
snapshots, and a follower of the same era with a later one ignores it. The manifest keeps that position when the log drops the entry.

That guard alone was not enough. The model in `crates/testing/models/tests/replication/copies.rs`, written before the code, loses the operation without any one of these:

- The guard also protects a disk that is not current, because `cp` returns such a one.
- A leader on a current disk is not trusted while the shard's history is not current. That disk may have missed the operation.
- A disk that takes entries of such a history stops being current. Otherwise it carries the copies' terms into a quorum of current disks.
- A shard that restarts with a stale copy has no current history, even with a current disk in every quorum.

A shard that finds a rollback by a peer or a witness treats its disks as copies too, which covers the rollback of whole filesystems.

**Not chosen.** Guarding against every leader would stop an ordinary failover, in which a follower's unsaved operation must be truncated.

**Limit.** Replicas that have served operations after an unnoticed rollback can have the later last operation.

**Test.** `tests/reproducers/suspected/snapshot-of-copy-overwrites-current-disks.py` and `live-copy-truncates-returned-current-disks.py`, and the model.

**Cost.** One byte per append, and wire version 6. The manifest gets a last field, whose absence means "unknown". Copies beside current disks may need `cluster resume`.
