# Less work for the leader's main thread

This continues [hot-directory-leader.md](hot-directory-leader.md). **`campaigns/hot-directory.toml` still does not pass, and neither target for creates is met.** Under overload
the served rate rose by 11%, and that of sync creates by 20%. No single cost is large enough for more.

## Where the time goes

`perf record -g` of `8cea658c`, at 240,000 offered operations/s without faults. The hot leader's main thread had one of six cores of a busy machine, and was overloaded. So only the shares are reliable.
The limit is 1.9 µs per operation, and the idle machine needed 4.0.

| Work | Share of the main thread, % |
|---|---|
| Transactions, which are 2.5% of the operations: messages 11, woken tasks 7, their start and retirement 3 | 21 |
| Single-shard mutations: appending 5, evaluating 4, drafting 2, leases 2, reply records 1, the rest 5 | 19 |
| Sessions, reads' replies and the lookups of a batch | 13 |
| Sending, the history and the disk | 14 |
| Read tasks that it ran itself, or waited for | 10 |
| Admission and fair shares | 7 |
| Consensus and the store's `advance` | 4 |
| The rest | 12 |

No source line had more than 2.5%. Most of the top lines are the first load of a session, a name or a request, so they are probably CPU cache misses.

**Three suspects of the earlier entry were wrong.** Refusals do not appear, because credits keep the excess in the clients. Lease requests take 1%. Evaluating mutations on the readers could save at most the 6% of
evaluating and drafting, and a validation would repeat their probes of the memtable, so it was not built.

## The changes

Instructions are per call, by callgrind of a recorded leader before and after all but the last two rows; the two recordings differ in their batches. Shares are of the profile above and of a second one. Most changes remove CPU cache misses, which callgrind does not count.

| Change | What it gained by itself |
|---|---|
| The allocator calls `mi_malloc`. `mi_malloc_aligned` over-allocates for each size that is not a power of two. | 144 instructions became 55, for each allocation that the thread's cache cannot serve |
| The store remembers where a key of the batch is in the memtable, and does not copy the last key. | 378 instructions per read became 273. A create has six. |
| A put skips the empty ranges unless its key is within their bounds. | Proposing an entry: 2,420 instructions became 1,930 |
| A one-step call lists a lock only if a holder conflicts with it. Prepared transactions always share the hot directory, so every mutation had listed two. | The proof of independence: 530 instructions became 360. `find_blocker`: 1.8% became 1.2. |
| A request is boxed where it is decoded, and the I/O thread notes its client and its batch's job. | Sorting by job: 2.5% became 0.9. The copies became cache misses elsewhere. |
| Consecutive proposals look up their records together. | Their evaluation: 1.6% became 0.7, and the batch takes 0.9. No clear gain. |
| An unanswered message is kept encoded. | Sending it rose from 2,020 to 2,810 instructions, and dropping it fell from 1.1% to 0.6. No clear gain. |
| The gate boxes its waiters. Readers hash the accessed object. A connection that only sends to another shard moves to its thread. The reply slot of each mutation in a batch is predicted. | Not measurable in these profiles |
| A batch prefetches its requests and sessions. Read tasks start in groups of eight. A blocked listing waits without a second scan. | Not measured by themselves |
| A lookup does not wait for a change of its directory's times. | See [below](#the-median-latency). |

In all, a single-shard mutation of the mix fell from 9,490 to 8,440 instructions after its evaluation, and a sync create from 10,350 to 9,900 with it. By `scripts/count-instructions`, a create takes 28,300 on all threads instead of 29,000, which is within the variation of recordings.

## Time table

`76a0bfac` alternated with `88d44d68` plus the blocked listings, on 32 idle EPYC cores with seed 401. The campaign was shortened: to 6 s without a fault at the full rate, and to 10 s with one power loss at the lower one.
The served rate divides by the load and the drain. Creates and lookups are those of `flushline bench create lookup --count 2000000 --outstanding 8000 --threads 4 --interface driver` on one shard of three replicas.

| | Before | After |
|---|---|---|
| Thousand served per second, of 520 | 226, 258, 251 | 278, 277, 292 |
| Cores of the hot leader: main; readers; I/O; merges | 0.99; 0.60; 0.42; 0.08 | 0.99; 0.80; 0.55; 0.12 |
| At 170,000/s: steady p50, ms; the limit is 10 | 10.9, 9.9, 10.2 | 9.5, 9.9, 9.9 |
| Its steady p99, ms | 36, 33, 33 | 29, 30, 30 |
| Its verdicts | One pass | Three passes |
| Thousand sync creates/s, of a target of 800 | 375, 339, 346 | 414, 416, 384 |
| Thousand lookups/s | 1,739, 1,813, 1,751 | 1,729, 1,821, 1,841 |

## What failed

The last three were timed in the same benchmark, against the 278, 277 and 292 above.

| Attempt | Result |
|---|---|
| Prefetching a session at its request's admission | The 512 requests in between displace it again: the lookup kept its 2.4%. It now happens at the start of its batch. |
| 128 instead of 512 requests queued for the readers, for locality | 246, 254, 266. The main thread then waits for the readers. |
| An iteration's cost of 512 instead of 2,048 | 225, 223, 227. So an iteration has a fixed cost of about 0.3 ms, and an operation takes about 3.3 µs besides. |
| One reader spins for 0.3 ms before it sleeps | 304, 290, 277, for a fifth of a core more. That is within the noise, so it was left out. |

## The median latency

At 170,000/s the campaign was limited by its p50, and not by the rate. One in 300 operations sets the times of the hot directory, so its inode nearly always had an unsaved version, and its lookups waited for a flush.
A lookup observes only the permissions. `TimeChanges` now maps such an entry to the one before it, for reads that do not lock the contents. The mutant `chmod-counts-as-time-change` is its check.

The first version marked that write as an update, like the directory's new size after a create. Then async creates would not have waited either, and the checker needed the relaxed rule of `55c6392e`.
That narrows the promise that a provisional reply has overwritten no unsaved state of another client, so it was withdrawn and the rule restored. A time change that has had a provisional reply stays a dependency too, because its client's reads must follow it.
The simulator found that the first attempt had forgotten replays.

**We expected the p50 to fall to a third, and in this campaign it fell by 3%.** Most directories of the namespace have a few files, so the hot one probably has too. Its files then have unsaved
changes themselves, and the reads do observe those. These are simulated, at 100,000 operations/s without leases or faults. The earlier build also lacks other commits of the same hour.

| Files of each directory | Steady p50 before, ms | After |
|---|---|---|
| As in the campaign; seeds 1 to 3 | 6.6, 7.3, 7.1 | 6.3, 7.2, 7.0 |
| 10; seed 2 | 6.8 | 6.3 |
| 20,000; seed 2 | 4.7 | 2.9 |

With only reads the p50 is 2.3 ms, and with 1% of `setattr` it is 5.6. So the time of a commit, which grows with the length of an iteration, limits the rate at which the campaign passes.

## A large directory

One replica on a tmpfs and six busy cores had 10 million entries and a tenth of the cache, which is the ratio of 100 million. It ran once: 402,000 creates/s, 2,980,000 listed entries/s and 74,000 unlinks/s.
On that machine a million entries with the whole cache gave 198,000, 2,370,000 and 164,000, while it was busier. So the two cannot be compared closely, but **emptying a large directory misses half the rate of a small one.**
Its main thread spends 13% on the checksums of blocks, 12% on the searches of woken tasks, 9% on eviction, and 7% on parking and waking.

## What stands in the way

**The main thread takes 3.6 µs per operation, and has 1.9. A create takes 2.4 µs, and has 1.25.** Even without transactions, mutations and admission, half of its time would remain. Local changes gave 11%, so halving it needs
several threads that own state: one for the history and the sockets of followers (14%), sessions divided among the readers so that a read never passes the main thread (an estimated 20%), and transactions with one step fewer on their origin.
