# Promise audit

The harness's checker shares record types and assumptions with the servers, so one misreading could hide in both.
`tests/promise_audit` was written from the documents and the public client, without reading either. It uses no log
position. Three shards of three replicas fail independently under 38 fault scripts. A second test, on four agents with
TLS, damages disks until they are repaired and replaces members. The load goes through the library, `fs batch` and two
mounts. A third, on five agents, adds the [later features](#later-features). Backups and imports run meanwhile. After it, every replica loses power and its cache, and new clients list the result.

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
failures; xattrs and times other than imported ones; `..` in paths; attributes
in backups; the import of a local tree; eviction, session release and pauses beyond the timeouts; a fault
during a replacement; damage on several replicas at once; `ENOSPC`; restored shards, upgrades and secret rotation; 1 or 5
replicas; relays of large clusters; real files; the documented timings. The stores stay small, so compaction is hardly
exercised.

## Later features

Listed from the pages of `docs/spec`. "Audit" is `tests/promise_audit`; "checker" is the harness's, in campaigns and the simulator. The third test
runs all earlier workloads and these together, on three shards with two witnesses each, under nine fault scripts.

| Feature | Promise | Check |
|---|---|---|
| Witnesses | After a power loss of the site, two replicas serve while the third stays down. So do three without their witnesses. | Audit: new clients complete two transactions in that state. |
| | Nothing saved is lost, even if one disk is an old copy. | Audit: only the absent replica and the witnesses know the last entries, and the shard must answer nothing. |
| | A commit needs a third voter. | Audit: no mutation or lock is confirmed while a replica and both witnesses are off. |
| | An election needs one too, and a witness answers only after its write. | Checker: `wrong-election`, `unflushed-claim` |
| | The agents place and replace witnesses. | Audit: only their placement. `tests/cluster` has the rest. |
| Leases | A cached result reflects every mutation that has returned, and nothing unsaved, through failovers, partitions and pauses. | Audit: `leases.rs` on two mounts; half of the library's sessions in all other workloads |
| | A holder answers for at most 2 s beside a frozen leader. | Audit: `barrier`, and a freeze beside both mounts |
| | A file that was opened under a lease survives its unlink. | Audit: `leases.rs`, `data.rs` |
| | Only a possible opener causes a pin, which ends. | Audit: [`pins.rs`](#pins) |
| | The waits of a writer; the clock assumption | Not audited |
| Changelog | Saved, complete, exactly once with an acknowledged cursor | Audit: a consumer reopens at random limits, and drops a fifth of its batches. Its copy must equal the final namespace, and each name's records the saved mutations of its writer. |
| | Ordered: each prefix is a valid tree. | Audit: each record must apply to that copy. A gap is a violation. |
| | `free` follows the last link and handle, once. | Audit: the same, and each inode that gives `ENOENT` must have one. |
| | Bounded, with a gap | Checker: `wrong-changelog` |
| File data | Sizes and block counts only grow, and a late report never undoes a truncation. | Audit: three processes take turns, and each result must equal a model's. |
| | Close-to-open consistency; an unlinked file keeps its contents until its last descriptor. | Audit: two mounts take turns to write, truncate and unlink, and compare all bytes. |
| | The objects of freed files are deleted. | Audit: after the load |
| | Concurrent writers, appends, mappings, `fsync` | Not audited; `tests/mount` has them. |
| File locks | Exclusion, across failovers | Audit: four sessions for each shard. No two conflicting locks are held together, and a conflicting one explains each `EAGAIN`. On two mounts, `flock` and `fcntl` exclude each other's holder. |
| | A lock or an unlock returns once it is saved. | Audit: none starts and ends within an outage. |
| | A release follows the session's provisional mutations. | Audit: each holder must see all provisional increments of a counter on another shard. |
| | A lock revalidates the data, and a release flushes it. | Audit: the mounts write through descriptors that stay open. |
| | A lock ends with its handle. | Audit: by a close and by a fence. Not by 60 s of silence. |
| ACLs | Access, the effect of a chmod, inheritance in place of the umask, copies on stripes | Audit: unprivileged callers of other processes, with and without leases, against a model, in an ordinary and a striped directory |
| | The format, the limits, imports | Checker: `wrong-result` |
| Fair shares | A job's limit survives restarts. | Audit: the job is slowed to its limit after the final power loss. A slow machine passes that too. |
| | Equal shares; no starvation; credits | Simulator: `broken-limit`. The audit has no check, because each would depend on the machine's speed. |
| Default stripes | Other processes follow within 1 s, new directories pass it on, and it is capped by the shard count. | Audit: a mkdir is unstriped only if it took 1 s. |
| Credentials | After `cluster fence` returns, no call of the node succeeds, and none of its mutations takes effect. | Audit: running and new clients of the node, on each shard, also after all faults. The directories must stay as they were at the return. |
| | Nothing is served after the fence's entry; only an operator fences; handles are freed. | Checker: `fenced-node-served`, `unjustified-eviction`, `not-idle` |
| | Root squash and read-only access | Audit: as the library applies them. `tests/cluster` has the server's refusals. |
| | Added shards, rotations and restores | Not audited |
| Quotas | Bound, without an excess for sync calls | Audit: six sessions at both limits of one user. Checker: `quota-exceeded`, with the excess |
| | A refusal needs a limit that the call would exceed. | Audit: for bytes. Checker: `wrong-result`, for both |
| | A replay is never refused; an allowance is saved before it is sent. | Checker: `unjustified-loss`, `early-transaction-message` |
| | Usage; projects and `EXDEV` | Audit: the final bytes. Checker: every get_quota_usage, and the model |

The checker's rules for fences and quotas were written from their pages, without the service's code. A limit spans shards, whose logs have no
common order, so each shard keeps a ledger and the last step adds them up. A raise counts toward the bound once it is saved, and a reduction
from its earliest moment; for a refusal it is the reverse. We rejected a ledger in every run, because it would add three records to each of a
nightly's creates. It starts with the first set_quota, by a count of the model's inodes.

### Pins

The audit began to find removed inodes, which was first blamed on a recent read by a client with leases. But no client opens those inodes.
This experiment unlinks a file on one shard, beside a holder that is idle or stopped with `SIGSTOP`, and watches the inode count of `statfs`:

| The holder has | Without a failover | After a failover |
|---|---|---|
| Read the file, idle or stopped | Freed at once | Freed at once |
| Opened another file with the next inode number, idle | Freed at once | Freed at once |
| The same, stopped | Freed at once | **Pinned,** for 58 s |

A new leader knows only markers for 256 inode numbers, and waits for every recorded holder. With the old leader back, the pin lasted 89 s, twice: a
second election restarted the 60 s. The page on leases said neither, and now does. A fault follows every few seconds in the audit, so no time
limit on a single call could be both sound and effective. `pins.rs` instead demands a failover before a pin, and the end of each pin after the
load. That wait took 58 s in one run, so only runs of 60 s have it.

## Can the checks fail?

Every run damages its own record in 49 ways, and the responsible check must reject each. That proves little about the
workload, so 12 mutants also ran against the first 20 scripts, for the default duration on seed 1, through a temporary edit of the `server` command.
`FLUSHLINE_MUTANT` now does that. [The latest results](audit.md#mutants) differ: `waiter-leaks-lock` is missed again.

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
