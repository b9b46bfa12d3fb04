# LOSS-22: a disk from before a restore passed log matching

**Found.** The model of eras, and a review of the tests. It was then reproduced: after a restore, one disk from before it
returned, won the election, and the shard listed the abandoned files instead of a saved one.

**Cause.** A restored shard reuses terms, so equal positions no longer imply equal entries. There were three gaps. Before
`accept-rollback`, nothing compared contents. After it, a leader that lost power before the checkpoint of the era had a frontier
low enough for the fenced disk to match. And the server accepted a rollback without a new era.

**Fix.** Restart answers and a leader's first appends carry hashes of sampled entries. A replica does not count a conflicting
answer that its own log would displace, and does not follow a conflicting leader until a new era has begun. A new leader commits
the first entry of its era at once if a later labeled entry proves that it was committed. `AcceptRollback` first starts an era
if the loss is in the current one.

An era at every restart of a whole shard would make positions unique. It was rejected, because each restart would skip 2^38 ids
and replace every lagging follower by a snapshot.

**Test.** `unfenced_disk_with_reused_positions_neither_leads_nor_follows` and
`restarted_leader_has_its_frontier_in_the_committed_era_before_any_acknowledgement` in
crates/service/consensus/tests/replication/eras.rs; the rule `ForgetsCommittedEra` of the model;
`a_restored_shard_stops_until_the_operator_accepts_the_loss` in crates/service/replica/tests/replica/rollback.rs; and
tests/reproducers/store/newer-disk-passes-log-matching.py.

**Cost.** About twenty hashes in two messages. A shard that restarts beside such a disk waits for an operator.

**Limit.** Samples compare only positions that both logs retain with the same term. Histories without such an overlap are not
compared, and Raft's order decides between them. Only `accept-rollback` fences a disk in every case.
