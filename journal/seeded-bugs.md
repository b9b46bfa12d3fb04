# Seeded bugs

The mutants were written together with the checker, so detecting them says little about bugs that nobody expected. This
file measures the harness on batches of 40 new bugs. The target is 95% at the first attempt.

## Method

A model wrote the bugs from the service's documents and source, without reading the checker, the simulator, the workload,
the campaigns or the list of mutants. Lines that name a mutant were filtered from the source. Fragments of some mutant
branches stayed visible, and `docs/spec/routing.md` names two mutants. Each bug and its predicted effect were fixed before the
first run, and none was changed or dropped. An environment variable selects the bug in one release build; that patch is
not part of the repository.

A bug is detected if `flushline sim --seeds A..B` or `flushline run campaigns/full-coverage.toml` gives the verdict
`violation`, and the control, the same command without a bug, passes. The stages are the seeds up to 16, 40, 100 and
400, then the campaign, then the remaining seeds. A bug stops at its first stage with a violation.

The allowance is 1,920 CPU-seconds of `sim`, or 60 s on 32 cores.

## Batch 1, at 8c0d6a4

**37 of 40 bugs were detected (92.5%), which misses the target.** 31 were detected within 16 seeds, 33 within 100 and 37
within 400.

- The control took 232 CPU-seconds for the seeds 0..400 on an overloaded 32-core AMD EPYC, which makes the allowance
  3,300 seeds. The three undetected bugs got only part of it: the seeds 0..2100 for bug 9, and 0..1500 for 28 and 34.
- The control passed the seeds 0..1500 and the campaign. **It failed in 1500..2100.** Seed 1767 gave `liveness`
  (unexplained-timeout) for a `readlink`, and seeds 1757 and 1986 missed `require.offered_load_percent`. This
  measurement did not determine the causes.
- Bugs 30 and 35 were detected by the rule that seed 1767 violates, in 5 of 16 and 2 of 300 seeds whose control passed.
  The control's rate is 1 in 2,100, so 35 is the weakest detection.
- The campaign ran only for 9, 28 and 34. It passed for 28 and 34, and was inconclusive for 9 because it did not reach
  `ELOOP`. No run demonstrated the predicted effect of these three.

| Bug | Crate and file | Change | Predicted effect | First violation |
|---|---|---|---|---|
| 1 | `store/compaction.rs` | A compaction that ends one run above the oldest drops tombstones | Deleted records return | Seed 1: `linearizability` (wrong-result) |
| 2 | `store/compaction.rs` | A checkpoint does not clear the row cache | Lookups return overwritten values | Seed 0: `linearizability` (wrong-result) |
| 3 | `store/compaction.rs` | A merge resumes after the record that a full table rejected | One saved record is lost per table boundary | Seed 0: `durability` (wrong-scan) |
| 4 | `store/compaction.rs` | A checkpoint takes the position of the newest memtable, written or not | Recovery skips saved entries | Seed 127: `durability` (wrong-scan) |
| 5 | `store/empty_ranges.rs` | A put leaves its key in a cached empty range | A scan omits a live record | Seed 280: `exactly_once` (repeated-execution) |
| 6 | `store/store/snapshot.rs` | A snapshot includes only the newest immutable memtable | A rebuilt replica lacks saved writes | Seed 2: `durability` (wrong-scan) |
| 7 | `store/store/repair.rs` | The manifest omits repaired ranges that await a checkpoint | A crash after a repair exposes missing or old records | Seed 223: `durability` (wrong-scan) |
| 8 | `store/store/repair.rs` | The range of a damaged block excludes its last key | A repair loses one record | Seed 9: `exactly_once` (repeated-execution) |
| 9 | `consensus/follower.rs` | A follower acknowledges its flushed LSN beyond the matched prefix | A divergent suffix counts toward a quorum | **None** |
| 10 | `consensus/read_rounds.rs` | A read joins the round that is already in flight | A deposed leader returns a stale read | Seed 0: `linearizability` (unconfirmed-read) |
| 11 | `consensus/read_rounds.rs` | Learners and excluded members count in a read round | A deposed leader with a learner returns stale reads | Seed 3: `linearizability` (unconfirmed-read) |
| 12 | `consensus/adapter/mod.rs` | A restart ignores the configuration entries in the log | The replica counts quorums of an old membership | Seed 10: `liveness` (recovery-timeout) |
| 13 | `consensus/restart.rs` | The restart floor compares only terms | An old disk elects a log that lacks saved entries | Seed 1: `durability` (wrong-election) |
| 14 | `consensus/election.rs` | A rejection counts as a vote | Two leaders in a term, or a leader without saved entries | Seed 3: `durability` (wrong-election) |
| 15 | `consensus/leader/mod.rs` | A new leader serves once it has applied what it knows as committed | It executes without its predecessor's last entries | Seed 0: `linearizability` (stale-read) |
| 16 | `consensus/leader/mod.rs` | A leader counts its own unflushed entries | A saved entry has one flushed copy | Seed 1: `unique_ids` (early-grant) |
| 17 | `consensus/snapshot.rs` | A snapshot chunk names the current applied position | After a delayed first chunk, the receiver skips entries | Seed 21: `durability` (wrong-scan) |
| 18 | `namespace/rename.rs` | A rename over a directory counts as a new entry | The parent's size and link count are wrong | Seed 0: `linearizability` (wrong-result) |
| 19 | `namespace/context.rs` | A parent pointer is written under a shared lock | Concurrent moves form a cycle | Seed 0: `atomicity` (in-doubt-conflict) |
| 20 | `namespace/rename.rs` | A rename omits the sticky check of its target | Success instead of `EPERM` | Seed 6: `linearizability` (wrong-result) |
| 21 | `namespace/context.rs` | The ctime comparison excludes equality | A change at the same time keeps the ctime | Seed 4: `durability` (wrong-scan) |
| 22 | `namespace/xattrs.rs` | The xattr total omits the names | Success instead of `ENOSPC` | Seed 0: `linearizability` (wrong-result) |
| 23 | `namespace/entries.rs` | `link` accepts an open file without links | Success instead of `ENOENT` | Seed 7: `linearizability` (wrong-result) |
| 24 | `replica/gate/mod.rs` | A step-down leaves notices and transaction messages in the gate | They leave when another leader's entry takes their LSN | Seed 0: `dependency` (early-transaction-message) |
| 25 | `replica/leader/overlay.rs` | A client's own change hides another's unsaved change of the object | A provisional reply depends on another client | Seed 9: `dependency` (early-provisional-reply) |
| 26 | `replica/leader/locks.rs` | The name range of a first `readdir` page is empty | A page shows half of a transaction | Seed 0: `atomicity` (in-doubt-conflict) |
| 27 | `replica/leader/sessions.rs` | `is_settled` ignores reply records | A delayed proposal executes a request twice | Seed 3: `durability` (lost-operation-executed) |
| 28 | `replica/leader/release.rs` | A session release does not store the watermark | A late retry executes twice | **None** |
| 29 | `replica/leader/sessions.rs` | An eviction is marked only in memory | After a failover, an evicted client's retry executes twice | Seed 28: `exactly_once` (unexpected-execution) |
| 30 | `replica/leader/participant.rs` | An abort releases its locks without waking the waiters | Waiters leak or time out | Seed 0: `liveness` (unexplained-timeout) |
| 31 | `replica/leader/transactions.rs` | The oldest open prepare counts as resolved | A decision is retired before a participant applies it | Seed 0: `atomicity` (inconsistent-outcome) |
| 32 | `replica/leader/participant.rs` | A repeated vote is answered before the decision is saved | A participant applies a decision that is then lost | Seed 0: `dependency` (early-transaction-message) |
| 33 | `replica/leader/entry.rs` | An entry keeps one notice per directory | A rename within a directory gives no removal notice | Seed 0: `linearizability` (skipped-notice) |
| 34 | `relay/server.rs` | A relay does not forward the close of a client's connection | Subscriptions and waiters outlive the connection | **None** |
| 35 | `relay/server.rs` | Transaction messages ignore the selected path | One dead link blocks transactions of available shards | Seed 258: `liveness` (unexplained-timeout) |
| 36 | `client-core/session/transmit.rs` | A request names the oldest provisional mutation in `after` | It overtakes, or survives, a mutation that it depends on | Seed 1: `dependency` (client-order) |
| 37 | `client-core/session/fsync.rs` | An fsync does not cover the last mutation | It succeeds while that mutation is unsaved | Seed 0: `durability` (wrong-fsync) |
| 38 | `client-core/session/resolve.rs` | A loss does not cancel its immediate dependents | A mutation survives the loss of its dependency | Seed 2: `dependency` (client-order) |
| 39 | `client-core/subscription.rs` | An interruption does not mark a gap | A subscriber misses changes silently | Seed 0: `linearizability` (hidden-gap) |
| 40 | `client-core/id_pool.rs` | A granted range includes its end | A client uses an id that it was not granted | Seed 0: `unique_ids` (reused-id) |

## Batch 2, at b00d032

**32 of 40 bugs were detected (80%), which misses the target.** 22 were detected within 16 seeds, 28 within 100 and 32
within 400. The campaign and the later seeds detected no further bug.

- The author had not seen batch 1, but was the same model, and 15 bugs repeat or nearly repeat one of it. 14 of those
  were detected, and **only 18 of the other 25**. Bug 12 is the undetected bug 9 of batch 1, which seed 0 now
  detects. Bugs 38 and 40 resemble mutants, and the filter left a fragment of the latter's branch visible.
- The control took 283 CPU-seconds for the seeds 0..400 on the same overloaded machine, in a build with
  `--features mutants`, which makes the allowance 2,710 seeds. **The eight undetected bugs got only 38% of it**: each ran
  at least the seeds 0..1030. The campaign ran concurrently with the seeds from 400 on.
- The control passed the seeds 0..1050 and the campaign.
- The campaign passed for 9, 13, 36 and 39. It was inconclusive for 15, 16 and 37, because it did not reach `ELOOP`, and
  for 19, because it had 140 timeouts where 100 are allowed. Each ran once.
- No run demonstrated the predicted effect of an undetected bug. Bugs 9, 13, 15, 16, 36 and 39 each need a rare
  coincidence. Bug 19 corrupts the membership at every inclusion, so a rule that voters and excluded members are disjoint
  would detect it without one. Bug 37 leaks what bug 34 of batch 1 leaks.

| Bug | Crate and file | Change | Predicted effect | In batch 1 | First violation |
|---|---|---|---|---|---|
| 1 | `store/compaction.rs` | A compaction drops tombstones although one older run remains | Deleted records return | 1 | Seed 1: `linearizability` (wrong-result) |
| 2 | `store/compaction.rs` | A checkpoint takes the position of the newest immutable memtable, not of the newest that it wrote | A crash loses saved writes | 4 | Seed 131: `linearizability` (wrong-result) |
| 3 | `store/empty_ranges.rs` | A put leaves its key in the known range of tombstones | A scan or readdir omits the record | 5 | Seed 33: `exactly_once` (repeated-execution) |
| 4 | `store/store/opening.rs` | Recovery ignores the suspect ranges of the manifest | A crash just after a repair leaves records missing | 7 | Seed 162: `durability` (wrong-scan) |
| 5 | `store/store/repair.rs` | The range of a damaged block excludes its last key | A repair loses one record | 8 | Seed 9: `exactly_once` (repeated-execution) |
| 6 | `store/store/ranges.rs` | A peer stops a page at its own damage only if the page starts in it | With two damaged replicas, a repair deletes records | No | Seed 17: `durability` (wrong-scan) |
| 7 | `store/store/snapshot.rs` | A snapshot includes only one immutable memtable | A rebuilt replica lacks saved writes | 6 | Seed 2: `durability` (wrong-scan) |
| 8 | `store/store/commit.rs` | A flush counts for a manifest whose writes are still in flight | After a power loss the superblock names unwritten data | No | Seed 0: `liveness` (server-exit) |
| 9 | `store/recovery.rs` | Recovery does not check the chain of frame checksums | A frame of an earlier incarnation replaces flushed entries | No | **None** |
| 10 | `store/merge.rs` | A cached older run overwrites the cache miss of a newer one | Scans and compactions omit a run | No | Seed 0: `linearizability` (wrong-result) |
| 11 | `consensus/read_rounds.rs` | A read joins the round that is in flight | A deposed leader returns a stale read | 10 | Seed 0: `linearizability` (unconfirmed-read) |
| 12 | `consensus/follower.rs` | After its first match, a follower acknowledges its whole flushed log | A divergent suffix counts toward a quorum | 9 | Seed 0: `durability` (unflushed-claim) |
| 13 | `consensus/adapter/configurations.rs` | A configuration survives a truncation at exactly its LSN | A replica applies a membership that never committed | No | **None** |
| 14 | `consensus/adapter/mod.rs` | The configuration of a snapshot is not stored | After a restart the replica counts by an old membership | No | Seed 10: `liveness` (recovery-timeout) |
| 15 | `consensus/leader/mod.rs` | A leader keeps counting the acknowledgement of a restarted peer | An entry is saved with one copy if that disk was replaced | No | **None** |
| 16 | `consensus/restart.rs` | The floor of the restart rule compares LSNs without terms | An old disk elects a long stale log, which loses saved entries | No | **None** |
| 17 | `consensus/restart.rs` | A replica below the floor campaigns unless it knows that it lost data | An old disk leads and loses saved entries | No | Seed 19: `durability` (wrong-election) |
| 18 | `consensus/leader/mod.rs` | A leader serves once the first entry of its term is flushed locally | It executes without the last entries of its predecessor | 15 | Seed 0: `linearizability` (stale-read) |
| 19 | `consensus/membership.rs` | An included member also stays excluded | The quorum grows to three of three, so one failure stops the shard | No | **None** |
| 20 | `consensus/snapshot.rs` | A retransmission omits the first unacknowledged chunk | One lost chunk stalls a rebuild | No | Seed 5: `liveness` (recovery-timeout) |
| 21 | `namespace/rename.rs` | Rename checks the target against the sticky bit of the source directory | A wrong success or a wrong `EPERM` | 20 | Seed 6: `linearizability` (wrong-result) |
| 22 | `namespace/context.rs` | A replaced directory is not subtracted from its parent's links | A wrong link count | 18 | Seed 0: `namespace` (link-count) |
| 23 | `namespace/entries.rs` | Rmdir does not lock the contents of the directory | A provisional rmdir depends on another client's unsaved unlink | No | Seed 34: `dependency` (early-provisional-reply) |
| 24 | `namespace/entries.rs` | Link accepts an open file without links | A success instead of `ENOENT` | 23 | Seed 6: `linearizability` (wrong-result) |
| 25 | `namespace/attributes.rs` | A truncation by the owner keeps setuid | A wrong mode | No | Seed 6: `linearizability` (wrong-result) |
| 26 | `replica/leader/locks.rs` | The lock range of a readdir excludes the first name beyond its page | `is_last` shows half of a transaction | No | Seed 110: `atomicity` (in-doubt-conflict) |
| 27 | `replica/leader/locks.rs` | A shared lock is not upgraded within a lock set | In a sticky directory, a transaction changes an inode that others read or change | No | Seed 125: `atomicity` (in-doubt-conflict) |
| 28 | `replica/leader/sessions.rs` | Reply records do not store `acknowledged_below` | After a failover a delayed copy executes again | No | Seed 18: `exactly_once` (repeated-execution) |
| 29 | `replica/leader/transactions.rs` | The oldest prepare is taken to be that with the lowest transaction id | A decision retires early, and a participant aborts a committed transaction | No | Seed 9: `atomicity` (wrong-retirement) |
| 30 | `replica/leader/transactions.rs` | A new leader does not reserve the slots of stored prepares | A prepare is overwritten, and a second failover loses it | No | Seed 0: `atomicity` (wrong-retirement) |
| 31 | `replica/leader/participant.rs` | An origin in the middle of the chain does not report its reply record | A transaction on three shards executes twice | No | Seed 9: `exactly_once` (repeated-execution) |
| 32 | `replica/leader/scheduler.rs` | A waiter that leaves the lock queues does not wake its successor | The successor waits forever | No | Seed 0: `liveness` (unexplained-timeout) |
| 33 | `replica/leader/entry.rs` | An entry creates one notice for each directory | A rename within a directory lacks a notice, without a gap | 33 | Seed 0: `linearizability` (skipped-notice) |
| 34 | `replica/leader/requests.rs` | Only mutations count as activity of a session | A live client that only reads is evicted and loses its handles | No | Seed 47: `liveness` (unjustified-eviction) |
| 35 | `replica/gate/mod.rs` | Reads that await a round survive the loss of the leadership | A later term confirms a stale read | No | Seed 3: `durability` (early-reply) |
| 36 | `relay/virtual_connections.rs` | A virtual connection keeps its first return path | Replies take a dead link after the client has found a detour | No | **None** |
| 37 | `relay/server.rs` | The replica is not told that a relayed client has closed | Its subscriptions leak | 34 | **None** |
| 38 | `client-core/session/resolve.rs` | A loss does not cancel the mutations submitted directly after its reply | A mutation survives the loss of one that it depends on | 38 | Seed 2: `dependency` (client-order) |
| 39 | `client-core/session.rs` | A client accepts a provisional reply of a term that it knows to be over | Replays take effect after later mutations | No | **None** |
| 40 | `client-core/session/fsync.rs` | Only one fsync names a mutation that timed out | The next fsync succeeds although the outcome is unknown | No | Seed 3: `durability` (wrong-fsync) |

## The survivors of batches 1 and 2

Random faults rarely produced the coincidences that the ten survivors need. We added faults and profiles that aim at
states of the protocol, and assertions in the service. The simulator now detects all ten. The profiles were written with
these bugs in view, so this is no measurement of detection.

| Batch, bug | What exposes it | Violations in the profile's seeds |
|---|---|---|
| 1, 28 | Retries after the release of a session | 12 of 12 |
| 1, 34 and 2, 37 | A count of subscriptions after relayed clients have left, in a run without faults | 12 of 12 each |
| 2, 9 | Crashes during recovery, over a long stale tail | 3 of 24 |
| 2, 13 | Faults that overlap membership changes | 8 of 24 |
| 2, 15 | An assertion that no counted response precedes a known restart | Not counted |
| 2, 16 | An old disk with a long divergent log | 24 of 24 |
| 2, 19 | An assertion that the roles of members are disjoint | 24 of 24 |
| 2, 36 | Dead links that outlast the deadline, and excuse no timeout | 12 of 12 |
| 2, 39 | Replies that arrive in a later term | 2 of 12 |

Three first attempts failed. Random crashes missed bug 9 of batch 2 until the stale tail was long. With one replica, late
replies were lost with the connection. And 116 ordinary seeds missed the leaked subscriptions, because their last fault
could explain a leak.

The new profiles found one real bug: a client kept a stale LSN after an eviction, so the shard refused each of its later
sessions.

We also wrote 43 deliberately hard bugs with the harness in view. The simulator detected 3 of them in 565 seeds, and 13
after five more profiles. By reading, most of the other 30 are masked by a second check in the service or need damage
beyond the fault model, but we did not prove that for each.

## Batch 3, at 0f6980e

**39 of 40 bugs were detected (97.5%), which meets the target.** 32 were detected within 16 seeds, 34 within 60 and 37
within 200, which were the stages of this batch. **The other two needed most of the allowance**: bug 17 took 1,430
CPU-seconds and bug 11 took 1,666, and each had one violating seed. With half the allowance, the result would be 92.5%.

- The author had not seen the earlier batches, but was again a model, and 22 bugs repeat or nearly repeat one of them.
  All 22 were detected, and **17 of the other 18**. Bugs 9, 12 and 36 repeat survivors that were known when the harness
  was extended. Judging by their names, four mutants resemble bugs 26, 31, 37 and 38.
- No detection depends on a server's own assertion: the first violation of each bug comes from another rule. Bug 1 also
  fails an assertion in two later seeds.
- The build was `cargo build --workspace --all-features`, which is slower than a release build. On the same overloaded
  machine, the allowance was about 2,100 seeds. Bug 40 got 99% of it: 1,893 CPU-seconds for the seeds 0..2100.
- The control passed the seeds 0..200, 1437 and 1792, and the campaign. Beyond 200 it ran only the seeds in which a bug had a
  violation. **It failed in seed 468**, of the profile "exhausted reserve", with `liveness` (unexplained-timeout and
  recovery-timeout). That seed counts for no bug. This measurement did not determine the cause.
- The campaign ran once each for 11, 17 and 40, concurrently with the seeds from 200 on, and passed.
- For bug 33, the sweep of the seeds 0..16 had five violations, but its verdict was `error`, because the simulator panicked
  in seed 8. Seed 1 alone gives `violation`, and we count that. Without it the result is 38 of 40 (95%).
- No run demonstrated the predicted effect of bug 40. It needs two shards with equal terms and nearly equal LSNs, and a
  concurrent change of the renamed entry. Only one bug is in the relay layer, and none is in import or in the addition of shards.

"Repeats" gives the batch and the bug.

| Bug | Crate and file | Change | Predicted effect | Repeats | First violation |
|---|---|---|---|---|---|
| 1 | `store/store/commit.rs` | A flush counts as covering a manifest whose writes are still in flight | The flush overtakes a table write, the superblock names it, and a power loss leaves a corrupt tree; fatal on a sole replica or a majority | 2.8 | Seed 0: `durability` (wrong-recovery) |
| 2 | `store/compaction.rs` | A merge drops tombstones although one older run remains | Remove a name of the oldest run, checkpoint, and the name exists again | 1.1, 2.1 | Seed 0: `linearizability` (wrong-result) |
| 3 | `store/merge.rs` | A scan ignores the start key of a partly compacted run | A full compaction has released the table with a tombstone but not the one with its record; readdir or a snapshot has the removed record | No | Seed 65: `linearizability` (wrong-result) |
| 4 | `store/store/snapshot.rs` | A snapshot orders the immutable memtables oldest first | A key changes in two memtables that await a checkpoint; a rebuilt replica or a backup has the older value | No | Seed 4: `durability` (wrong-restore) |
| 5 | `store/empty_ranges.rs` | A put leaves its key in a range that scans skip as empty | A scan over tombstones is interrupted, a name in that range is created, and readdir omits it | 1.5, 2.3 | Seed 14: `linearizability` (wrong-result) |
| 6 | `store/store/opening.rs` | Recovery does not load the configuration of the manifest | Change the members, checkpoint, restart; the replica counts quorums of the first members | 2.14 | Seed 2: `liveness` (recovery-timeout) |
| 7 | `store/store/ranges.rs` | A replica serves a range for a repair although part of it is damaged locally | Two replicas have damaged blocks with overlapping keys; one repairs from the other and loses the records | 2.6 | Seed 13: `durability` (wrong-scan) |
| 8 | `consensus/read_rounds.rs` | A read joins the round that is already in flight | The response to a round is delayed, a successor saves a write, and a later read on the old leader is confirmed by that response | 1.10, 2.11 | Seed 0: `linearizability` (unconfirmed-read) |
| 9 | `consensus/follower.rs` | A follower acknowledges its flushed LSN beyond the matched prefix | A follower with a divergent suffix counts for entries that it lacks; the leader fails | 1.9, 2.12 | Seed 1: `durability` (unflushed-claim) |
| 10 | `consensus/leader/mod.rs` | A new leader serves once it has applied what it knows to be committed | The old leader acknowledged an entry whose commit the successor has not learned; the successor executes without it | 1.15, 2.18 | Seed 0: `dependency` (early-result) |
| 11 | `consensus/member.rs` | A leader counts responses of its earlier terms | An acknowledgement is delayed until its receiver has been truncated and elected again; it commits another entry at that LSN | No | Seed 1792: `linearizability` (unconfirmed-read) |
| 12 | `consensus/restart.rs` | The floor of the restart rule compares LSNs without terms | A replica with an old disk votes for a longer log of an earlier term; or a longer uncommitted log makes the floor unreachable | 2.16 | Seed 23: `durability` (divergent-logs) |
| 13 | `consensus/adapter/mod.rs` | A restart ignores the configuration entries above the checkpoint | Restart after a membership change and before a checkpoint; the replica counts by the earlier members | 1.12 | Seed 3: `liveness` (recovery-timeout) |
| 14 | `consensus/election.rs` | A candidate counts a late pre-vote as a vote | A replica grants a pre-vote to one candidate and its vote to another; the term has two leaders | No | Seed 0: `durability` (wrong-election) |
| 15 | `namespace/rename.rs` | A rename does not check the sticky bit for the replaced target | A caller replaces the file of another user in a sticky directory without EPERM | 1.20, 2.21 | Seed 1: `linearizability` (wrong-result) |
| 16 | `namespace/entries.rs` | link accepts an inode with no links | Open, unlink, link succeeds instead of ENOENT | 1.23, 2.24 | Seed 0: `linearizability` (wrong-result) |
| 17 | `namespace/stripes.rs` | A striped page counts as complete up to the highest last name of the truncated stripes | One stripe holds more of a page than was requested of it and another is truncated too; readdir skips names | No | Seed 1437: `linearizability` (wrong-result) |
| 18 | `namespace/stripes.rs` | The removal of a striped directory keeps stripe 1 | Rmdir leaves an orphan stripe, in which a create still succeeds | No | Seed 2: `durability` (wrong-restore) |
| 19 | `namespace/entries.rs` | link takes a shared lock on the inode | Two concurrent cross-shard links of one inode add one link in all | No | Seed 1: `atomicity` (in-doubt-conflict) |
| 20 | `replica/leader/overlay.rs` | A provisional change hides earlier unsaved changes of the object by other clients | A and then B change names in a directory; a setattr or rmdir of it by B is provisional while the change of A is unsaved | 1.25 | Seed 6: `dependency` (early-provisional-reply) |
| 21 | `replica/leader/overlay.rs` | A scan ignores unsaved deletions | Readdir after an unsaved unlink waits for it and still lists the name | No | Seed 0: `linearizability` (wrong-result) |
| 22 | `replica/leader/sessions.rs` | A reply record stores its own sequence as the acknowledged bound | Two mutations are in flight at a failover; the retry of the earlier is refused as acknowledged forever | No | Seed 0: `liveness` (unexplained-timeout) |
| 23 | `replica/leader/sessions.rs` | An eviction deletes the reply records but stores no marker | Evict, fail over; the successor serves the client and executes its retry again | 1.29 | Seed 1: `exactly_once` (unexpected-execution) |
| 24 | `replica/leader/transactions.rs` | A new leader does not reserve the slots of the stored decisions | A new decision overwrites one that is still needed; after a second failover the transaction is decided again | 2.30 | Seed 2: `exactly_once` (repeated-execution) |
| 25 | `replica/leader/transactions.rs` | The oldest prepare is taken to be that of the lowest transaction id | A middle participant reports a bound above a prepare whose decision was lost; the decision retires and the prepare aborts | 2.29 | Seed 2: `atomicity` (wrong-retirement) |
| 26 | `replica/leader/peers.rs` | A shard reports its resolved bound before the resolutions are saved | The resolution is lost in a failover after the decision has retired | No | Seed 1: `dependency` (early-transaction-message) |
| 27 | `replica/leader/locks.rs` | The range lock of a page excludes its last name | A page ends with a name that a decided transaction has moved away, after its new name was seen | 2.26 | Seed 3: `atomicity` (in-doubt-conflict) |
| 28 | `replica/leader/reads.rs` | A read takes no locks when nothing is unsaved | A read on a participant with a saved prepare sees the state before a transaction whose other half was seen | No | Seed 2: `atomicity` (in-doubt-conflict) |
| 29 | `replica/leader/path_versions.rs` | A new parent pointer gets no path version | Move a directory; traverse_parent with an earlier since reports is_unchanged | No | Seed 6: `linearizability` (wrong-result) |
| 30 | `replica/leader/origin.rs` | A transaction begins before the provisional predecessor of its request is saved | The begin leaves, the origin fails over and loses the predecessor, and the transaction commits without it | No | Seed 74: `dependency` (client-order) |
| 31 | `replica/leader/stripes/locks.rs` | A stripe answers a read although its lock is gone | A lock expires or its leader fails, a rename between stripes runs between two reads, and the page has both names or neither | No | Seed 29: `linearizability` (inconsistent-snapshot) |
| 32 | `replica/leader/participant.rs` | An origin in the middle of a transaction does not report that the request is settled | A repeated begin of a finished or cancelled request on three shards executes | 2.31 | Seed 2: `exactly_once` (repeated-execution) |
| 33 | `relay/server.rs` | A relayed peer message is delivered as one from its last relay | With a failed link between two leaders, answers go to the relay and a resolved bound counts for the wrong shard | No | Seed 1: `liveness` (unexplained-timeout) |
| 34 | `backup/restore.rs` | A restore does not count the inodes that transactions in doubt create or delete | A cut falls between the decision and the resolution of a mkdir or removal; statfs of the restored shard is wrong | No | Seed 2: `durability` (wrong-restore) |
| 35 | `backup/coordinator/transactions.rs` | A backup attributes each prepare to the first participant | A cut finds a decided transaction unresolved on a middle participant; the restore lacks that part | No | Seed 2: `durability` (wrong-restore) |
| 36 | `client-core/session.rs` | A client accepts a provisional reply of an earlier term than it knows | The reply arrives after the failover and before the retry; later mutations have executed without it, and the replay order is wrong | 2.39 | Seed 119: `dependency` (client-order) |
| 37 | `client-core/subscription.rs` | An interruption of a subscription reports no gap | An entry changes between a failover and the new watch; the watcher gets neither notice nor gap | 1.39 | Seed 0: `linearizability` (hidden-gap) |
| 38 | `client-core/session/resolve.rs` | The loss of a provisional mutation does not cancel its immediate dependents | A sent mutation that was submitted directly after the lost reply executes | 1.38, 2.38 | Seed 0: `dependency` (client-order) |
| 39 | `client-core/session.rs` | A wait for provisional mutations omits the last one | Fsync succeeds while the last provisional mutation is unsaved | 1.37 | Seed 0: `durability` (wrong-fsync) |
| 40 | `client-core/path/cache.rs` | The path cache stores the position of a rename for the new entry, which may be on another shard | The foreign LSN is ahead when a step is sent and behind when it executes, so a change in between counts as unchanged and steps take effect out of order | No | **None** |

## The hard bugs of batch 3

Bugs 11, 17 and 40 survived the seeds 0..200. Each now has a profile, which was written with the bug in view. The counts
are for the seeds 0..16 with that profile alone, and each control passed.

| Bug | What was missing | Change | Violating seeds |
|---|---|---|---:|
| 11 | A random delay rarely delivers an acknowledgement while its receiver leads again and waits for one. | `network.stale_copies_percent` sends a message of an earlier term just before a current one of the same type. | 8 |
| 17 | Hashed names give each stripe an even share of a page. | `load.stripe_skew_percent` chooses names that sort by their stripe. | 15 |
| 40 | Only the library called `PathCache::apply_mutation`, so no campaign executed the faulty line. | The workload calls it too, and a profile resolves paths on two shards with equal terms. | 5 |

Bug 33 made a server answer a member index that the addressed shard does not have. The simulator now loses such a message,
and seed 8 is a violation.

## Batch 4, at 3f8e5dd

**38 of 40 bugs were detected (95%), which just meets the target.** 29 were detected within 16 seeds, 35 within 60 and 38
within 200. No detection took more than 186 CPU-seconds. Each seed ran as a sweep of its own.

- The author had not seen the earlier batches, but was again a model, and **31 bugs repeat or nearly repeat one of them**.
  All 31 were detected, and **7 of the other 9**, so this batch says little about new kinds of bugs. Bugs 7, 12, 13, 19, 32
  and 39 repeat bugs for which the harness had been extended. Mutants resemble bugs 31, 38 and 40.
- One detection, that of bug 13, depends on a server's own assertion. Bugs 2 and 4 violated only the rule on a server's
  report that the records of a peer differ from its own.
- The build was `cargo build --workspace --all-features`, which is slower than a release build. On the same overloaded
  machine, the allowance was about 2,000 seeds. **The two undetected bugs got only 24% of it**: the seeds 0..489 took 460
  CPU-seconds for bug 10 and 454 for bug 28.
- The control passed the seeds 0..200 and the campaign. The campaign ran once each for 10 and 28, concurrently with the
  seeds from 200 on, and passed.
- No run demonstrated the predicted effect of an undetected bug. Bug 10 needs a restart on an old disk between the requests
  of two candidates in one term. Bug 28 needs a cached path through a hidden stripe whose entry is set again in the same term.
- Only one bug is in the relay layer, and none is in log recovery, repair, import or the addition of shards.

| Bug | Crate and file | Change | Predicted effect | Repeats | First violation |
|---|---|---|---|---|---|
| 1 | `store/compaction.rs` | A checkpoint takes the position of the newest immutable memtable | A memtable rotates during a checkpoint, then a restart skips its entries: saved operations vanish | 1.4, 2.2 | Seed 2: `durability` (wrong-scan) |
| 2 | `store/store/snapshot.rs` | A snapshot orders the immutable memtables oldest first | A snapshot is taken while a checkpoint is pending and both memtables have one key: a rebuilt replica or backup has the old value | 3.4 | Seed 0: `durability` (wrong-scan) |
| 3 | `store/merge.rs` | A merge reinserts a cursor by key without its age | An older cursor advances onto the key of a newer one: scans and compactions return the old record | No | Seed 0: `durability` (wrong-scan) |
| 4 | `store/merge.rs` | A scan ignores the start key of a partly compacted run | A compaction of all runs has dropped a tombstone and its input table, but not the older table: a scan returns the deleted record | 3.3 | Seed 45: `durability` (wrong-scan) |
| 5 | `store/merge_step.rs` | A merge resumes after the key that did not fit in a table | A checkpoint or compaction writes two tables: the record at the boundary is lost | 1.3 | Seed 0: `durability` (wrong-scan) |
| 6 | `store/empty_ranges.rs` | A put leaves its key in a range that scans skip | A scan of 32 tombstones is interrupted, a name in that range is created, and a later readdir omits it | 1.5, 2.3, 3.5 | Seed 14: `linearizability` (wrong-result) |
| 7 | `consensus/follower.rs` | A follower acknowledges its whole log after any matching append | A follower with a divergent suffix matches a short append: the leader counts entries that it lacks | 1.9, 2.12, 3.9 | Seed 8: `durability` (unflushed-claim) |
| 8 | `consensus/read_rounds.rs` | A read joins the read round that is in flight | The response to a round is delayed, a new leader saves a write, and a read at the old leader returns stale state | 1.10, 2.11, 3.8 | Seed 0: `linearizability` (unconfirmed-read) |
| 9 | `consensus/leader/mod.rs` | A leader serves once its first entry is committed, not applied | A new leader has over 4,096 unapplied entries or an unapplied backup cut: it executes on stale state | 1.15, 2.18, 3.10 | Seed 25: `exactly_once` (repeated-execution) |
| 10 | `consensus/restart.rs` | A restarted replica votes in the highest reported term | A voter restarts on an old disk and votes again in the same term: two leaders | No | **None** |
| 11 | `consensus/adapter/mod.rs` | An installed snapshot counts as flushed at once | The follower acknowledges the position of a snapshot before a flush covers it, against the documented flush rule | No | Seed 1: `durability` (unflushed-claim) |
| 12 | `consensus/restart.rs` | The restart floor compares LSNs without terms | A replica with an old disk votes for a longer log of an older term and a saved entry is lost, or it waits for an unreachable floor | 2.16, 3.12 | Seed 23: `durability` (divergent-logs) |
| 13 | `consensus/adapter/configurations.rs` | A configuration survives the replacement of exactly its entry | A deposed leader has a configuration as its first divergent entry: it counts by a membership that is in no log | 2.13 | Seed 6: `liveness` (server-exit) |
| 14 | `consensus/election.rs` | A candidate counts a granted vote of an earlier term | A vote is delayed past the next campaign: a leader is elected without a quorum of its term | 3.14 | Seed 23: `durability` (wrong-election) |
| 15 | `namespace/rename.rs` | A rename treats two stripes of one directory as different parents | A caller without write access to a subdirectory renames it within a striped directory: EACCES instead of success | No | Seed 41: `linearizability` (wrong-result) |
| 16 | `namespace/entries.rs` | A link takes a shared lock on its inode | Two cross-shard links of one inode are prepared together: one increment of the link count is lost | 3.19 | Seed 1: `atomicity` (in-doubt-conflict) |
| 17 | `namespace/context.rs` | A replaced directory keeps its link to the parent | A directory is renamed over an empty one: the link count of the new parent is one too high | 1.18, 2.22 | Seed 0: `namespace` (link-count) |
| 18 | `namespace/rename.rs` | A rename checks the target against the sticky bit of the source directory | A rename replaces the file of another user while exactly one parent is sticky: wrong success or EPERM | 1.20, 2.21, 3.15 | Seed 1: `linearizability` (wrong-result) |
| 19 | `namespace/stripes.rs` | A striped page is complete up to the highest last name of any stripe | One stripe has more than its query limit of the names of a page: readdir skips entries | 3.17 | Seed 82: `linearizability` (wrong-result) |
| 20 | `namespace/entries.rs` | A link accepts an open inode without links | Open, unlink, link: success instead of ENOENT | 1.23, 2.24, 3.16 | Seed 0: `linearizability` (wrong-result) |
| 21 | `replica/leader/overlay.rs` | Provisional changes of two clients count as those of the later one | B and then A remove names of a directory provisionally, and the rmdir of A returns provisionally although it depends on B | 1.25, 3.20 | Seed 6: `dependency` (early-provisional-reply) |
| 22 | `replica/leader/state.rs` | The lock range of a last readdir page ends at its last name | A decided transaction adds a name after the last one: a readdir omits it after another shard has shown the other half | 2.26, 3.27 | Seed 2: `atomicity` (in-doubt-conflict) |
| 23 | `replica/leader/transactions.rs` | The oldest prepare is taken to be that of the lowest transaction id | A middle participant reports an older prepare as resolved, its decision retires, and it aborts a committed transaction | 2.29, 3.25 | Seed 8: `atomicity` (wrong-retirement) |
| 24 | `replica/leader/peers.rs` | A report of resolved prepares leaves before they are saved | The decision retires, a failover loses the resolution, and the participant aborts a committed transaction | 3.26 | Seed 1: `dependency` (early-transaction-message) |
| 25 | `replica/leader/participant.rs` | A participant matches a decision to its prepare by shard only | A repeated vote makes a middle participant prepare again after its resolution: it applies the effects twice | No | Seed 2: `atomicity` (inconsistent-outcome) |
| 26 | `replica/leader/requests.rs` | A retry of a failed mutation is answered before its record is saved | A failed mutation is retransmitted during a flush stall: an error that depends on unsaved state leaves | No | Seed 0: `dependency` (early-result) |
| 27 | `replica/leader/sessions.rs` | A transaction may execute an acknowledged request | A delayed begin reaches the origin after the client has acknowledged the reply: the call executes twice | 1.27 | Seed 2: `exactly_once` (repeated-execution) |
| 28 | `replica/leader/path_versions.rs` | A traverse looks for changes of a striped entry under stripe 0 | A subdirectory on a hidden stripe is replaced, and a cached traverse is reported as unchanged | No | **None** |
| 29 | `replica/leader/reads.rs` | A read skips the locks if no entry is unsaved | A prepare is saved and in doubt on an idle shard: a read returns the state before a committed transaction | 3.28 | Seed 4: `atomicity` (in-doubt-conflict) |
| 30 | `replica/leader/transactions.rs` | A new leader does not reserve the slots of stored decisions | A new decision overwrites a stored one, and after another failover a repeated vote is decided again | 2.30, 3.24 | Seed 6: `exactly_once` (repeated-execution) |
| 31 | `replica/leader/stripes/locks.rs` | A stripe read depends on its inode but not on its contents | A create on a stripe is unsaved: a getattr or readdir of the directory reveals it | No | Seed 2: `linearizability` (inconsistent-snapshot) |
| 32 | `replica/leader/release.rs` | A release can lower the release watermark | Two sessions are released with descending LSNs, and a late copy of a request of the first executes twice | 1.28 | Seed 194: `exactly_once` (repeated-execution) |
| 33 | `relay/server.rs` | A relayed peer message is attributed to its last relay | With a dead link between leaders, answers go to the relay and reports count for its shard: transactions stall or retire early | 3.33 | Seed 1: `liveness` (unexplained-timeout) |
| 34 | `backup/coordinator/transactions.rs` | A backup identifies a prepare by the first participant | A middle participant is in doubt at the cut: the restored cluster lacks its effects | 3.35 | Seed 20: `durability` (wrong-restore) |
| 35 | `backup/restore.rs` | A restore still counts the open, unlinked inodes that it drops | A file is open and unlinked at the cut: the inode count of the restored shard is too high | 3.34 | Seed 0: `durability` (wrong-restore) |
| 36 | `client-core/session/resolve.rs` | A loss does not cancel the mutations that follow only that reply | A mutation is sent right after a provisional reply that is then lost: it executes anyway | 1.38, 2.38, 3.38 | Seed 0: `dependency` (client-order) |
| 37 | `client-core/session.rs` | A mutation does not wait for other shards if its own has a provisional mutation | A session has provisional mutations on two shards, and its next mutation is saved while one of them is unsaved or lost | No | Seed 6: `dependency` (client-order) |
| 38 | `client-core/session/fsync.rs` | Only the first of overlapping fsyncs names a loss | Two fsyncs are pending when a mutation is lost: the second succeeds | 2.40 | Seed 0: `durability` (wrong-fsync) |
| 39 | `client-core/session.rs` | A client accepts a provisional reply of a term that it knows has ended | The reply arrives before the resend, after a later mutation has executed in the new term: replay order and dependencies are wrong | 2.39, 3.36 | Seed 119: `dependency` (client-order) |
| 40 | `client-core/subscription.rs` | An interrupted subscription without notices reports no gap | A directory changes between a failover and the renewal: the subscriber gets neither a notice nor a gap | 1.39, 3.37 | Seed 0: `linearizability` (hidden-gap) |
