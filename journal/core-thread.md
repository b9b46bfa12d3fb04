# Taking work off the core thread

One shard should serve 500,000 sync creates/s and 1,000,000 linearizable lookups/s with 8,000 outstanding. **Both are missed.**
[throughput.md](throughput.md) has the earlier rounds, after which one thread still did everything.

"Idle" is a VM with 32 AMD EPYC cores that ran nothing else. "Shared" is such a VM at a load average of 50 to 140, with disks
in tmpfs. The load is `bench create lookup --count 1500000 --outstanding 8000 --threads 4 --interface driver`.

## Roofline

| Resource | Limit |
|---|---|
| Commit latency of 1 ms | 8 million creates/s |
| Disk, 1.15 GB/s for three replicas | 800,000 creates/s |
| A follower's thread, 2.4 µs per create on the shared machine | Over 400,000 creates/s |
| The leader's thread at the targets | 2 µs per create, 1 µs per lookup |
| A load that misses the CPU cache, 180 to 330 ns | 6 to 11 serial misses per create, 3 to 5 per lookup |

## Profile of the leader's thread

| Share, shared | Create, `ae7fc75` | With the threads | Lookup, `ae7fc75` | With the threads |
|---|---|---|---|---|
| Searches of the runs | 19% | under 5% | 46% | about 7% |
| Execution | 33% | 49% | 20% | 44% |
| Applying entries | 12% | 11% | | |
| Log frames, checkpoints and compaction | 10% | 4% | 7% | |
| System calls | 9% | 9% | 8% | 15% |

## The collapse

With 8,000 outstanding, the release had a p99 of 1.2 s and served 41,000 creates/s on the shared machine. A socket that was never
drained counted as overdue, so the leader refused requests that had hardly waited. The client then retried only 16 of them per
scan, while new operations passed them. Both were fixed together with the transport and the backlog. A third limit was the client's
pool of inode ids, which it refilled only at 128 ids however many creates were in flight.

## Designs

**Merges on a thread** (`91b2eda`). A step owns its memtables and blocks, and its completion is an input like that of a disk
command. A replay and the simulator compute the step when they get that input. A step must not hold an `Arc<Extent>`: the
allocator reads its reference count, which would then depend on the other thread.

**Searches on threads** (`ae5bb82`). Requests change neither the runs nor the cache, so a batch can be searched while earlier
ones execute. That needs no completion, because the core runs any search that has not begun. Fork and join was rejected on paper:
the core would wait about 0.3 µs per lookup for wakeups and its own share.

Two recorded runs tested the replay, with a temporary patch that started and stopped the threads every 2 s. Each had 2 shards,
12,000 operations/s, a cache of 2 MiB, 6 power losses and 8 freezes. Both passed (seeds 1 and 2), and all 12 replicas replayed
identically. One replica of each run was traced, and had 530 and 433 searches, and 41 and 45 merge steps.

**Reads on followers** were not built. They give at most a factor of 3, and need the leader's locks on the followers, routing
in the client and a new audit in the checker. The searches gave 2.2 without changing the protocol.

The figures are the leader thread's µs per operation on the shared machine. Each is one run, and the machine's own load
changes them by 20%, so only the first two rows show more than noise.

| Change | Create | Lookup | In the profile |
|---|---|---|---|
| Merges on a thread | 0.85 to 1.0 moved | 0.2 to 0.3 moved | |
| Searches on threads | 2.2 moved | 2.3 moved | |
| Queues instead of a hash table and a B-tree for unsaved writes and reply records | 9.5 to 8.7 | | Removals were 5% of a create |
| Chained wakeups, and searching past false positives | Not separated | Not separated | Wakeups were 9% of a lookup |
| No hash table for latencies, fewer clock reads, no spawn queue | Not separated | Not separated | 12% of a lookup before |
| The last two together | 8.7 to 10.9, while profiled | 2.8 to 2.9, likewise | The threads were mostly off, for lack of cores |
| jemalloc with huge pages, three runs; not kept | 8.5, 8.6, 7.9 to 8.0, 8.5, 7.7 | No difference | |

Idle, alternating. "Before" (`c4de57e`) already has the I/O threads, and "after" is `93ad7b1`.

| | Before | After |
|---|---|---|
| Creates/s | 93,000, 117,000, 123,000 | 158,000, 168,000, 218,000 |
| Slowest create, ms | 1,604, 187, 1,512 | 111, 100, 77 |
| Leader thread per create, µs | 10.2, 8.6, 8.2 | 6.2, 5.9, 4.5 |
| Lookups/s | 259,000, 297,000, 319,000 | 640,000, 667,000, 703,000 |
| Leader thread per lookup, µs | 3.8, 3.4, 3.1 | 1.5, 1.5, 1.4 |

A wrong guess was that I/O threads alone would gain the sixth of the profile that sockets and decoding had. The "before" column
is no better than the release with 500 outstanding. Every request now arrives in another core's cache.

Against the release, on 24 cores of an idle VM while `fsync-freeze` ran on the other eight. In the second pair of runs, the VM waited 79
to 90 s for its host's CPUs, and the release did not finish its creates in 27 s.

| | `4fa8b89` | `0a37ad1` |
|---|---|---|
| Creates/s | 119,000, under 56,000, 125,000 | 199,000, 91,000, 218,000 |
| Lookups/s | 344,000, not reached, 334,000 | 588,000, 642,000, 763,000 |

## What remains

The leader's thread is still the limit, and no function has more than 5% of it apart from `memmove`, at 8 to 13%.

- **Lookups need 30% less.** The evaluation is that share. It could move to the search threads if they could read the memtable and
  the unsaved writes, which requests do change.
- **Creates need a factor of 2.3 to 3.** Evaluating, encoding and indexing a create is half of its time and depends on its predecessors.
  Moving the apply and the sends to followers off the thread would gain under a fifth. The target needs either one log entry
  for a batch of creates, which changes what an LSN means to the gate and the checker, or execution that is partitioned within a
  shard. A striped directory already partitions it across shards.

## After credits

Three alternating runs on an idle VM gave 192,000, 202,000 and 193,000 creates/s at `16b26a0`, and 223,000, 204,000 and 210,000 at
`980de81`. Applying 4,096 entries per iteration instead of 1,024 gave 216,000. The leader's thread has 12% in `memmove`, 11% in the index
of unsaved writes, 3% in the memtable, and no other function above 3%. So one log entry and one index update for a batch could gain an
estimated fifth, and not the factor of 2.4 that is missing. A [prototype](speed-targets.md#creates-on-one-shard) gained 7 to 16%.

`saturation.toml` at 1,000,000 operations/s for 6 s served 776,000/s at `16b26a0` and 808,000/s at `980de81`, in one `inconclusive` run each.
Servers, load processes and the agent then need 38 µs per operation, which limits 32 cores to 840,000/s even without the checker.
