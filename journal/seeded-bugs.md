# Seeded bugs

The mutants were written together with the checker, so detecting them says little about bugs that nobody expected. This
file measures the harness on batches of 40 new bugs. The target is 95% at the first attempt.

## Method

A model wrote the bugs from the service's documents and source, without reading the checker, the simulator, the workload,
the campaigns or the list of mutants. Lines that name a mutant were filtered from the source. Fragments of some mutant
branches stayed visible, and `docs/routing.md` names two mutants. Each bug and its predicted effect were fixed before the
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
