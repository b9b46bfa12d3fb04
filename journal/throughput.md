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

None of these had more than about 6% in kernel functions among its leading symbols, so io_uring was not built.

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

## What remains

**Lookups miss 300,000/s.** The idle leader needs 4.5 to 5.1 µs for each, and table searches are still about 40% of a profile.
Not tried: a hash index in each block or the attributes in the entry, which both change the format; smaller blocks, which
double the index; and reads on more threads or on followers.

**Creates are at their target, without a margin:** one run of three missed it. Creates in 256 directories were measured only
on the shared machine, where their range includes that of one directory. Beside the other systems there, creates were 4.7
times ZooKeeper's, short of 5, and lookups 6.0 times etcd's. Two earlier rounds gave 3.0 and 5.3 times, but were unfair:
the other systems had a raised scheduling priority, which a detached cluster does not inherit. CephFS was not run again.

**The nightly mix misses 800,000/s.** It was run only on the shared machine, where 250,000/s was steady. At 400,000/s the
backlog grew: an early profile shows one server at 96% of a core and the machine 58% idle. The Zipf load probably gives
that shard about twice its share. The whole run costs 83 µs of CPU per operation, 46 of them in servers, and 32 cores
allow 40 at the target. So both the hot shard and the total must halve. At 800,000/s, 2% of the operations went unchecked
and the verdict was a `liveness` violation for timeouts; a first attempt at a load average of 110 was stopped. The rate
that a report prints counts operations that complete after the load has ended, so it overstates an overloaded run.

**The other interfaces lacked mostly concurrency.** With 8 outstanding, the client and `fs batch` both create 3,000 files/s.
The mount reaches 790, and 3,200 with 64 threads; the rest is uncached path resolution ([mount.md](mount.md)). Its renames
between directories stay at 200/s with any number of threads, as the kernel's rename lock for each mount implies.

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
