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
