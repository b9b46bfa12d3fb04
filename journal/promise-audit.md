# Promise audit

The harness's checker shares record types and assumptions with the servers, so one misreading could hide in both.
`tests/promise_audit` was written from the documents and the public client, without reading either. It uses no log
position. Three shards of three replicas fail independently under 38 fault scripts. A second test, on four agents with
TLS, damages disks until they are repaired and replaces members. The load goes through the library, `fs batch` and two
mounts. Backups and imports run meanwhile. After it, every replica loses power and its cache, and new clients list the result.

```text
FLUSHLINE_AUDIT_SECONDS=180 FLUSHLINE_AUDIT_SEED=2 cargo test --all-features --test promise_audit -- --nocapture
```

A seed fixes the order and parameters of the first faults, not the scheduling.

## Promises and checks

| Promise | Check |
|---|---|
| `linearizability`, `atomicity`, POSIX results, a client's order across shards | One sync or async writer owns a directory on each shard, so its mutations give a known sequence of model states. Every result must match, and the reads of three other sessions must fit that sequence in real-time order. The same holds for a file whose name four sessions compete to increment by cross-shard renames. |
| `durability`, `exactly_once`; fsync names lost mutations, and they have no effect | Two sessions compete for each name. The final entries equal the saved creates and links, one for each name. |
| `dependency` | Every lookup result and `EEXIST` has a saved cause. A link on another shard to a looked-up inode succeeds. |
| `barrier` | No call both starts and ends while its whole shard is frozen. |
| Saved means flushed on a quorum | No mutation starts and is confirmed, by its reply or by fsync, while a quorum's flushes stall. |
| Reads confirm the leadership; the restart rule | Only provisional replies occur without a quorum, or while restarted replicas wait for a peer. The third replica lags whenever a leader returns with an old or empty disk. |
| Watches | Each notice has a saved cause, and comes once and in order. None is skipped between gaps. |
| `unique_ids` | No id repeats, lost creates included. Ranges have 32 ids. |
| `namespace` | Concurrent directory moves add up to the reachable tree, and `fsck` passes. |
| `liveness` | No timeout or eviction, and no loss without a competitor. Lock, waiter and in-doubt counts return to 0. |
| fsync after timeouts and losses | Sessions with a timeout of 100 ms repeat fsync until it succeeds. A create has an effect exactly if its session was told that it is saved, as a competitor, a later lookup and the final listing show. No fsync confirms a create within an outage, or names a resolved one. |
| `fs batch` and the mount have the same semantics; calls that race on two mounts have local outcomes | The writers also run through both, and the create and rename races on two mounts, under the same checks. |
| Dead and one-way links, a paused leader and a leader's failed disk cost only time | New clients complete two cross-shard operations while the fault lasts. |
| Exclusion | The two other replicas restart and serve without the excluded one. Nothing is saved or read if the excluded one returns while another is down, also with an old or empty disk on the third. |
| A foreign disk takes no part | Its peers serve, and it forms no quorum with a lagging replica. |
| Repair | Each of `bit-flip`, `read-error` and `corrupt-block` repeats until the replica counts a repair. All other checks hold meanwhile. |
| Replacement causes no client error | An automatic rebuild, a drain and the removal of a killed machine each replace members under all other checks. |
| Cached paths are never stale | One writer renames and chmods ancestors, through the library and both mounts, and replaces a symlink to them. Each stat or create by path must equal a walk whose steps read, in order, states that were current during the call. Readers use the library, `fs batch` and both mounts, there also as an unprivileged user. |
| Striped directories | Five workloads also run in directories with three stripes, so each page and stat must equal one model state while names move between stripes. Notices are checked per stripe. |
| `fs batch --concurrency` | Every result of 32 pipelined requests on nine names equals that of a sequential execution, with sync and async durability. |
| `add-shards` causes no client error | The command is killed and repeated during the fault scripts. Running clients then place directories on the new shard, which gets each kind of outage. |
| A backup is a consistent cut | Every backup is restored. There must be one instant during the command at which all writers and races can have had their restored entries. |
| A restored cluster grants new ids | A new inode on each shard has an id above all that clients saw in the original, and `fsck` passes. |
| An import resumes | A listing of 5,313 records is imported from standard input and from a file, killed up to three times, and exported after the final power loss. The exports equal the listing. |

Not audited: `reachability` and the barrier of a single replica, which a client cannot observe; the three scale
failures; open files; xattrs and times other than imported ones; permissions other than search; `..` in paths; attributes
in backups; the import of a local tree; eviction, session release and pauses beyond the timeouts; a fault
during a replacement; damage on several replicas at once; `ENOSPC`; restored shards, upgrades and secret rotation; 1 or 5
replicas; relays of large clusters; real files; the documented timings. The stores stay small, so compaction is hardly
exercised.

## Can the checks fail?

Every run damages its own record in 38 ways, and the responsible check must reject each. That proves little about the
workload, so 12 mutants also ran against the first 20 scripts, for the default duration on seed 1, through a temporary edit of the `server` command.

| Mutant | First failed check |
|---|---|
| `early-sync-reply`, `early-vote`, `early-decision`, `early-id-grant`, `acknowledge-before-flush`, `reply-not-persisted`, `old-disk-votes` | The model, and others |
| `early-notice` | Watches |
| `no-cycle-check` | Namespace |
| `stale-read` | A result without a quorum |
| `waiter-leaks-lock` | Lock count |
| `success-while-frozen` | **None** |

The first workload missed `waiter-leaks-lock`, and so did clients dropped at random times. Now a client with a short
timeout queues behind each stalled rename and disconnects. For `success-while-frozen` we added a freeze after a flush stall,
and the check of fsync. It still goes unnoticed: its reply carries the true frontier, so probably the client confirms
nothing by it. We read the code of these two mutants to find out why they were missed.

The check of paths also fails on real staleness: with `--cache-timeout 0.05` on the mounts, it was the only check that did.
Its first workload was weak. The writer never paused, so few resolutions had a single valid result, and 80% ended in an
error. After half of its changes, the writer now waits for up to 31 resolutions.

## Results

No product bug was found. The only failure, in the first run, was the audit's own: it expected `partition --replica all`
to end the quorum, but the targets form one group. The help text now says so, and the script isolates two replicas in turn.

On a shared 32-core machine under heavy load, in the dev profile:

| Seeds | Seconds each | Fault scripts | Calls | Lost provisional mutations | Violations |
|---|---|---|---|---|---|
| 2 to 5, first workload | 180 | 923 | 3,282,050 | 365 | 0 |
| 6 to 8, with the fsync check | 240 | 915 | 3,358,076 | 488 | 0 |
| 9 to 11, final workload, commit d1df22b | 150 | 554 | 1,377,676 | 101 | 0 |
| 1, the same, on 2 cores | 15 | 20 | 45,081 | 7 | 0 |

## Mistakes in the check of fsync

- It required every lookup after an fsync to equal the final entry. But after a lost create, the competitor's mkdir can
  follow the lookup. The kept cluster had the competitor's directory under that name. The check now uses the mkdir's time.
- It expected fsync to name a failed mutation with `Failure::Lost`, as the documents then said. A call that timed out and
  failed on the shard is named with its errno. That is a definite result, so the documents changed. The check accepts
  `EEXIST` only for such a call, and still requires that it has no effect.

## Review of test changes

- **The XFS oracle (`crash-states.md`, item 4): justified.** It relaxes only a rename whose fsync cannot be shown to have
  returned before the power loss, and still requires the content under one of the two names.
- **XFS from 512 bytes to 4 KiB (item 2): justified, but not as strict.** The old test assumed that XFS survives torn blocks,
  and set equality shows independently that the states are legal. But one failure was analysed, and no real file system
  now witnesses the 512-byte unit, which the nightly campaign uses. A replacement as strict would keep 512 bytes and
  require each failing image to pass once its torn 4 KiB blocks are made whole.
- **`is_shard_idle` requires flushed logs (`simulation.md`): justified.** The predicate only gained a condition, and no
  limit, seed or check changed. It does shift the timing of seed 6809, so that seed's pass proves little; the new seeds
  50000..53000 of that campaign all pass. Its 0.1 s deadline can still raise a false alarm if a slow flush meets no fault.
- **`wrong-fsync` for overlapping fsyncs (`fe51060`): stricter about false success.** Every fsync that had to name a
  mutation still must, and now so must an overlapping one that covers it. The only histories newly accepted name a loss
  again before those overlapping fsyncs have returned. The added check relies on fsyncs returning in order, as the client's do.
- **The partition script above: as strict.** The old expectation was false, because the group kept its quorum. That fault
  still runs under all other checks, and the unchanged quorum check now follows a real loss of the quorum. It starts 0.3 to
  1 s after the leader's isolation; the script that cuts the power of both followers covers the time before that.

## A notice before its gap

One audit in 39, on busy CPUs, found a saved create that neither a notice nor a gap reported before a later change. It was
replayed after a power loss of its whole shard. The client reported a gap only with the new leader's reply to the watch, and
that reply waits for a read round, which a notice does not. A scripted test reproduces that order; the audit keeps no
messages, so it is inferred for the failed run. The first notice after an interruption now reports the gap too.

## A partition that never took effect

One audit reported a read during an outage without a quorum. The server logs showed that the leader had kept its term
and its quorum throughout. Two `fault partition` commands had run together on different shards, and each replaced the
rules that it had read, so one rule was lost. The command now holds a file lock in the cluster directory meanwhile.
