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

Samples cannot compare logs that do not overlap. So a shard whose [start records](LOSS-28-restored-shard-serves-before-check.md)
show a copy now begins an era by itself before it serves.

An era at every restart of a whole shard would make positions unique. It was rejected, because each restart would skip 2^38 ids
and replace every lagging follower by a snapshot.

**Test.** `unfenced_disk_with_reused_positions_neither_leads_nor_follows` and
`restarted_leader_has_its_frontier_in_the_committed_era_before_any_acknowledgement` in
crates/service/consensus/tests/replication/eras.rs; the rules `ForgetsCommittedEra` and `ServesWithoutEra` of the model;
`a_restored_shard_stops_until_the_operator_accepts_the_loss` in crates/service/replica/tests/replica/rollback.rs; and
`newer-disk-passes-log-matching.py` and `newer-disk-without-overlap-wins-election.py` in tests/reproducers/store.

**Cost.** About twenty hashes in two messages. A shard that restarts beside such a disk waits for an operator.

**Limit.** After a restore that [keeps a matching record](LOSS-23-unnoticed-restore.md), only the samples and `accept-rollback` apply.

## A disk with an empty log

**Found.** The model has no samples, and without them it has two counterexamples: the rule `RepairsAfterRestore`, and a resumption after
an early return of the newer disk. A developer ran both on the consensus crate. The samples fenced the disk, unless it had been rebuilt while its
shard was idle. It then kept its abandoned records as a follower.

**Cause.** After a snapshot the log has a position but no entry, so there was nothing to compare. A snapshot whose position matched also counted
as proof of a shared history.

**Fix.** A snapshot carries the samples of its last eight entries. The receiver compares them, and stores them in its manifest. So does a store whose
checkpoint leaves no log.

**Test.** `leader_with_damage_does_not_continue_the_log_of_a_fenced_disk` and
`resumption_from_a_replica_that_missed_the_era_fences_a_disk_with_reused_positions` in crates/service/consensus/tests/replication/eras.rs.
On real processes both cases were tried before this fix, with up to 4 abandoned creates and without an empty log. No abandoned record survived.

**Cost.** About 150 bytes in each chunk and in such a manifest. Manifests without the field still open.

## Equal samples

**Found.** A reviewer, on real processes, in 12 of 12 runs and on `7c3aa55b`. After the rollback of a filesystem, both histories
set one attribute and changed their leader 17 times. The newer disk then led, and served the abandoned value.

**Cause.** Each sample hashed one entry, and the entries of elections are equal in every history. There were no samples at all if a start had
discarded the damaged log before its checkpoint.

**Fix.** A log keeps a running sum of its payload hashes, and each sample hashes all entries since the next older one. Every manifest and snapshot
carries the samples up to its position, so the sums outlive the entries. The ranges end at multiples of powers of two, which keeps them
comparable between logs that were truncated at different positions. Two logs that share a sampled position are thus compared in all earlier entries.

A random number in each term's first entry was rejected: it would also fence a disk whose history differs in nothing but an election.

**Test.** `samples_reveal_any_different_entry_and_no_equal_log` in crates/service/store/src/log.rs, and
tests/reproducers/store/newer-disk-with-equal-samples-serves-abandoned-value.py.

**Cost.** One hash per appended entry, and 8 bytes of memory per retained one. About one sample per bit of the LSN, or up to about 600 bytes, in each
manifest and snapshot chunk. No layout has changed.

**Open.** Entries that an earlier release has dropped left no hash, so a disk of that release is compared only in the entries that it retains.
Replacing such a disk by a snapshot could erase the last good copy of a range, or a saved entry that the leader has not committed yet (the rule
`AlwaysInstallsSnapshot`).
No test shows that, because it needs two histories that such a release has written.
