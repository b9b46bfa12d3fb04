# LOSS-23: a restored shard served unnoticed

**Found.** The design notes. It was then reproduced: a shard that had only saved an extended attribute since the copy served
without it, and a cluster whose shards were all restored granted ids again.

**Cause.** Other shards learned a shard's LSNs only from its transactions and id grants, and nothing else could reveal a restore.

**Fix.** Each leader also reports its first mutation to the next shard, until that one has stored it. A copy is made while the
shard is stopped, so every later mutation is at or after the first one of some leader.

If no other shard knows of a later entry, the [start records](LOSS-28-restored-shard-serves-before-check.md) still show the copy.
The shard serves it, as a restore of all shards requires, but first begins an era, which skips the ids of the lost history.

**Test.** `a_lost_mutation_is_detected_without_any_grant_or_transaction` and
`shards_that_are_restored_together_serve_in_a_new_era_and_repeat_no_id` in crates/service/replica/tests/replica/rollback.rs,
and `restored-shard-serves-unnoticed.py` and `restored-cluster-repeats-ids.py` in tests/reproducers/store.

**Cost.** One message, and one entry on the next shard, for each term. A start on copies skips up to 2^39 ids.

**With witnesses.** A [witness](../availability.md#detection-of-restores) keeps the shard's frontier on another machine, so it reveals the rollback of all
replicas' filesystems and the copy of running disks. `witnesses_reveal_the_rollback_of_all_replicas_with_their_start_records` tests
that on real processes, and `scenarios/witnesses/rollback.scenario` in the simulator. The rest of this entry is about shards without such a witness.

**Limit.** The rollback of a whole filesystem restores the record with its birth time. Every stored byte then equals that after a
power loss, so no local fix is possible; `filesystem-rollback-repeats-ids.py` shows it. A copy of a running disk has the recorded id,
and is noticed only if it replaces the file, or after another start. The manual forbids such copies.

**Why no safe fix exists.** After a rollback of every machine, no process has any input that differs from a power loss at the time of the
snapshot, after which the shard must serve. Only a counter outside the machines could differ. For the copy of a running disk, the record
would have to name the last saved entry. That takes a second flush on each commit, and a record that lags only narrows the window.
Treating every restart of a whole shard as a restore would detect no more than the other shards already report. It would make each power
loss wait for every shard, as in HANG-63, and use up a shard's inode numbers after some thousand restarts.
