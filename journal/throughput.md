# Throughput

## Problem

Short runs gave 87,500 creates/s and 247,000 lookups/s on one shard. Runs of 300,000 gave less than half, because their
records no longer fit in a memtable. The targets are 100,000 and 300,000.

"Idle" is a VM with 32 AMD EPYC cores that ran nothing else, on a host with other tenants. "Shared" is the same kind of VM
at a load average of 40 to 130, with builds without LTO. "Before" is commit `384aaf0`.

## Roofline

| Resource | Limit | Consequence |
|---|---|---|
| Commit latency, idle, one outstanding | 0.6 to 0.9 ms | 500 outstanding allow over 550,000 creates/s |
| Read round, likewise | 0.2 ms | 2.5 million lookups/s |
| Disk, 1.15 GB/s | 3 × 470 bytes per create | 800,000 creates/s |
| Transport, batched | 0.3 µs per request | 3 million/s |
| The leader's one thread | 10 µs per create, 3.3 µs per lookup at the targets | |
| A dependent load, shared ([store.md](store.md)) | 180 to 330 ns beyond 4 MiB | 10 to 18 cache misses per lookup |

A lookup reads three records. Two are cold, and each of those takes about ten dependent loads. So memory latency on the
leader's thread is the limit.

## Profiles

`perf record` of the leaders, shared: 1 million creates and lookups in one directory, and 200,000 renames on two shards.

| Share of samples, before | Create | Lookup | Cross-shard rename |
|---|---|---|---|
| Block search, filters, `Tree::get` | 16% | 47% | 7% |
| `memcmp` | 12% | 14% | 8% |
| `memmove` | 7% | 4% | 8% |
| Overlay and its `BTreeMap` | 9% | | 5% |
| Allocator and `Bytes` reference counts | 10% | 5% | 20% |

None of these had more than about 6% in kernel functions among its leading symbols, so io_uring was tried only for the
nightly ([nightly-cost.md](nightly-cost.md)).

## Changes

Each row adds to the one above. The figures are the leader's CPU time in µs per operation, for
`flushline bench create lookup --count 700000` with disks in tmpfs, shared. Three runs; neighbouring versions ran at the
same time.

| Change | Create | Lookup |
|---|---|---|
| Before | 18.4, 18.5, 17.5 | 9.4, 8.4, 9.4 |
| Inline key comparison, branchless filter, one-byte varints | 17.0, 18.1, 17.1 | 7.7, 7.5, 8.4 |
| A 256 KiB row cache; memtable values overwritten in place | 17.6, 17.2, 17.2 | 8.5, 8.4, 8.7 |
| Unsaved writes in a hash index, sorted only for scans | 15.8, 15.3, 15.1 | 8.7, 8.3, 8.4 |
| At most 128 client requests per iteration | 15.7, 16.0, 15.5 | 8.4, 7.9, 7.9 |
| The table searches of 16 requests interleaved | 13.9, 15.1, 15.2 | 6.8, 6.2, 5.9 |
| Borrowed values, one allocation per name, shared payload buffers, dependencies by hash | 11.7, 13.1, 13.0 | 6.1, 6.0, 5.9 |
| Keys of 128 bytes instead of 144 | 12.5, 12.8, 12.7 | 5.8, 5.8, 5.9 |

- **The row cache alone made uniform lookups slower.** It saves the parent's search, but every cold key pays for an
  insertion. It stays because the interleaved search delivers its results through it, and because a rename, which reads
  its records several times, fell from 89 to 85 µs (one run).
- **The limit of 128 requests saves no CPU time.** Before it, all 500 requests moved as one batch, and the idle VM's leader
  worked 80% of the time on creates and 70% on lookups. With the first four changes, it worked 97% of the time. Followers pay
  up to a fifth more per create for the smaller batches.
- **The smaller keys are within the noise** for creates.
- **Other allocators**, one run each after the hash index, not kept. Against mimalloc's 14.4 µs per create and 85 µs per
  rename, glibc took 15.6 and 97, and jemalloc with huge pages 13.2 and 76. jemalloc's memory use was not measured.

Idle, alternating, `--count 2000000` in one directory, and 1 million renames with 8,000 outstanding on 16 shards:

| Per second | Before | After (`ccfb150`) |
|---|---|---|
| Creates | 69,900, 66,200, 65,000 | 109,300, 88,900, 103,400 |
| Lookups | 144,000, 114,100, 132,400 | 219,000, 191,900, 208,000 |
| Cross-shard renames | 145,500, 111,100, 152,100 | 168,200, 140,800, 142,100 |
| Directory moves, 500 outstanding | 16,700, 14,200, 16,900 | 16,700, 16,500, 16,500 |

Renames met their target before any change, so their `Fetch` round trip and the copies of each proposal remain.

Beside the other systems on the shared machine, creates were then 4.7 times ZooKeeper's. Two earlier rounds gave 3.0 and 5.3
times, but were unfair: the other systems had a raised scheduling priority, which a detached cluster does not inherit.

## Second round: fewer cache lines

At `b49c20e`, searches of the runs took about half of a lookup's samples and a sixth of a create's. The interleaved search
overlapped its misses but still loaded about 25 lines of each block. A create had no function above 7%, but annotated profiles
showed a pattern: whatever the leader wrote at execution was cold again at the commit, a few milliseconds later.

Builds were slow, so the changes were measured in three groups, not singly. The figures are the leader's µs per operation for
`create lookup --count 2000000` in tmpfs, shared, from one run with all versions at the same time.

| Change | Create | Lookup |
|---|---|---|
| `b49c20e` | 13.8 | 6.3 |
| A block footer with four distinguishing bytes of each restart key; 16 records per restart; prefetch instructions; branchless key prefixes | 12.3 | 5.0 |
| The overlay shares the log entry's memory; keys built in one step; one clock read per batch | 11.3 | 4.8 |
| Unsaved writes in a queue with 4-byte index slots; memtable slots prefetched; new keys merged in bulk; compaction triggered by lookups; no `memcpy` call for short varints | 10.0 | 4.3 |

Two more runs of the first group gave 9 and 11% for creates, and 31% and, with 1 million files, 9% for lookups. It costs about
2 bytes per file. The remaining options were measured singly, with 1.5 million files, in two series of three runs:

| Option | Create | Lookup | Kept |
|---|---|---|---|
| After the three groups | 9.1 to 9.5 | 3.74 to 3.95 | |
| No lock set for a read while nothing is locked or unsaved; the base of the next five rows | 9.1 to 9.2 | 3.59 to 3.86 | yes, though the ranges overlap |
| Non-temporal prefetch of data blocks | 9.0 to 9.3 | 3.61 to 3.79 | no |
| A 64 KiB row cache | 9.1 to 9.3 | 3.78 to 3.95 | no |
| 4 records per restart in index blocks | 9.2 to 9.4 | 3.70 to 3.83 | no |
| A software pipeline with a distance of 4 keys, instead of whole steps | 9.2 to 9.5 | 4.01 to 4.35 | no |
| The allocator never returns memory, so huge pages stay intact | 8.6 to 9.0 | 3.23 to 3.65 | no: 25 to 65% more memory |
| Second series, base | 8.6 to 9.0 | 3.33 to 3.61 | |
| Without compaction triggered by lookups | 8.6 to 8.9 | 3.69 to 3.83 | |
| That compaction four times earlier, in larger steps | 8.6 to 8.9 | 3.30 to 3.47 | no: by estimate, a mixed load would rewrite a small shard at each checkpoint |
| Batches of 16 or 64 requests instead of 32 | 8.6 to 9.0 | 3.41 to 3.65 | no |
| A separate pass that loads the block cache's slots | 8.6 to 8.9 | 3.46 to 3.63 | no |
| The allocator returns memory only in units of 2 MiB | 8.5 to 8.7 | 3.26 to 3.49 | no: 10 to 25% more memory |

Also without gain: `codegen-units = 1`, which took the build from 71 to 126 s, and a group of instruction-level changes (a
vectorized count of restart keys, inline key equality, bytewise copies of long varints). The wrong guess behind several of
these was that blocks evict the indexes from the L2 cache. The samples sit on the prefetch instructions themselves, which
suggests nested page walks; the VM has no hardware counters to confirm it.

Idle, alternating, per second. The second run after the changes waited 75 s for the host's CPUs, and the first before them 40 s.

| | `b49c20e` | `80b2a13` |
|---|---|---|
| Creates, 2 million in one directory | 89,400, 100,700, 99,600 | 127,000, 121,700, 117,600 |
| Lookups of those | 204,200, 206,000, 221,500 | 291,900, 303,600, 328,900 |
| Creates, 1 million in 256 directories | 97,400, 103,600, 104,300 | 127,900, 120,300, 118,800 |
| Lookups of those | 236,200, 224,500, 246,900 | 290,900, 273,100, 315,300 |
| Creates, 30,000 | 96,900, 97,700, 124,200 | 135,400, 116,800, 152,900 |
| Lookups of those | 244,800, 218,100, 348,300 | 392,800, 312,700, 461,400 |
| Cross-shard renames | 133,600, 178,900, 178,700 | 173,200, 136,300, 201,200 |
| Directory moves | 14,300, 18,500, 18,800 | 18,500, 12,500, 19,700 |

With 8 million files, which exceed the block cache, a create fell from 14.1 to 9.3 µs and a lookup from 8.3 to 4.9 (one run,
shared). The nightly's Zipf mix on one shard, with seeds 1 to 3, passed and took 10.8 to 11.5 s of server CPU instead of 18.9 to
19.4, but that build also had changes to the transport.

## What remains

**Lookups are at their target, without a margin:** one run of three missed 300,000/s in one directory, and two in 256. The
leader needs 3.0 to 3.3 µs for each: about 45% in the store, 10% in the kernel, and the rest in many functions of about 1%.
Not tried: the attributes in the entry, which saves one of the two searches but needs a second form for hard links, and reads
on more threads or on followers.

**Creates have a margin of a fifth.** Beside the other systems on the idle machine, creates were 9.7 times ZooKeeper's and
lookups 9.5 times etcd's.

**The nightly mix misses 800,000/s.** [saturation.md](saturation.md) has its profile and measurements.

**The other interfaces pay for path resolution.** With 8 outstanding, the client creates 6,200 files/s, `fs batch` 3,900 and
the mount 1,100 ([mount.md](mount.md)). Three changes helped `fs batch`; the figures are medians of three alternating runs.

| Change | Operation | Before | After |
|---|---|---|---|
| The components are looked up on the I/O thread | Lookup | 6,600/s | 7,600/s, with overlapping ranges |
| Also, both paths are resolved together | Rename | 2,800/s | 3,800/s |
| All shards are asked together | statfs | 6,300/s | 11,600/s |

Looking up all components at once from cached ids was rejected on paper: different shards would answer out of order, which allows
results that no sequential resolution gives. The mount is unchanged. Its renames between directories stay near 250/s, and more
threads did not help, as the kernel's rename lock for each mount implies.

## Sequential against parallel prepares

The last participant decides without a prepare, so the designs differ only with three or more shards. The prototype
(`6c38495`, removed by `60d2db8`) sends the proposal to all other participants at once, and the last one collects their
votes. Wait-die prevents deadlock: a transaction that meets an older holder votes to abort and starts again. That vote is
logged, which a complete design could avoid. The prototype handles no faults, so it has none of their costs.

Eight shards on simulated disks with a median flush of 1 ms, shared, three alternating runs. The renames come from that
commit's `contended_renames` example, last 3 s, and replace a file whose inode is usually on a third shard.

| | Sequential | Parallel |
|---|---|---|
| One rename at a time, p50 ms | 6.4, 6.7, 6.1 | 5.4, 5.8, 5.6 |
| One directory move at a time, p50 ms | 7.9, 8.1, 7.4 | 6.7, 6.8, 6.6 |
| 500 directory moves outstanding, per second | 7,600, 7,400, 9,100 | 6,800, 8,200, 21,400 |
| 32 tasks on 256 names, renames/s | 1,011, 997, 953 | 1,072, 960, 1,237 |
| 32 tasks on 4 names, renames/s | 166, 162, 110 | 112, 114, 180 |
| The same, p50 ms | 37, 46, 25 | 123, 116, 38 |
| The same, maximum s | 2.5, 2.2, 3.3 | 1.7, 1.6, 1.7 |

Parallel prepares save one flush, 8 to 16% of the latency of a three-shard transaction. Their third run is the best in
every row that measures throughput, probably because other jobs paused; the first two show no gain in throughput. Under
contention they have a worse median but, against expectation, a better maximum. Probably wait-die favours the oldest request, while
a sequential attempt that aborted on a stale prediction went to the back of the queue. The queues have since been ordered
by the age of the call.

Sequential prepares stay. Two-shard transactions gain nothing, and the first prepare's position as the transaction id,
on which recovery rests ([transactions.md](transactions.md)), does not exist when all prepare at once.
