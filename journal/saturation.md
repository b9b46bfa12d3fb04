# The nightly mix at saturation

The target is 800,000 checked operations/s on shared connections and 32 cores. **It is missed.** 600,000/s passes. At
800,000/s the cluster serves 750,000 to 774,000/s and refuses the rest, so the verdict is `inconclusive`.

Timings are from idle VMs with 32 AMD EPYC cores, release builds and seed 1. Variants ran alternately, and the tables
have all their runs. Profiles are from a shared machine at a load average of 55 to 370, without LTO.

## Roofline

| Resource | Limit at the target | Measured at the end |
|---|---|---|
| 32 cores | 40 µs per operation | 39 to 42 µs, including the bulk load, the scan and the checking after the load |
| The busiest leader's thread. The Zipf distribution gives it an estimated 12% of the load, or 98,000/s | 10 µs | 14 to 20 µs, if all refusals are its own |
| One of ten load processes | 12.5 µs | 8 µs in a profile |

The earlier figure of 83 µs was misleading. A profile of 8 s at 300,000/s put nearly 40% of it in the final scan and the
bulk load, which do not run during the load. Another part was wakeups and small batches, which use any idle CPU time.

## Changes

1. **Classify traffic by session** (`50e0980`). The batching of [nightly-cost.md](nightly-cost.md) applied only to mostly
   idle connections, and 400 idle clients on one connection looked like a closed loop.
2. **Measure the input delay from the last drained read** (`18e185e`). A connection whose reads kept exceeding the frame
   budget counted as unread all that time. So a queue of about 15 ms that lasted for 250 ms caused refusals, and the
   clients then shed load for seconds.
3. **Serve 512 sparse requests per iteration** instead of 128 (`9715d44`). Each iteration writes to most other leaders.
4. **Prefetch a batch's sessions and directories** (`7d1eede`, `da2cc8a`). Each was 5% of the busiest leader.

With `--set phases.0.duration_s=8`:

| Change | Offered | Measure | Before | After |
|---|---|---|---|---|
| 1 | 400,000/s | CPU per operation, µs | 86, 87, 90 | 61, 60, 69 |
| | | Latency p50, ms | 2.8, 1.5, 1.6 | 4.8, 4.8, 5.2 |
| | | Latency p99, ms | 29, 17, 17 | 22, 22, 24 |
| 2 to 4 | 650,000/s | Refused, % | 13.1, 0.4, 0.4 | 0.1, 0, 0 |
| | 800,000/s | Refused, % | 10.5, 6.0, 5.4 | 1.6, 1.3, 1.2 |
| | | Latency p99, ms | 2,851, 1,565, 1,384 | 105, 109, 100 |
| | | Server CPU per operation, µs | 27.1, 25.3, 24.5 | 23.6, 23.1, 23.3 |

Changes 2 to 4 were timed only together. The store changes of [throughput.md](throughput.md) came between the two
comparisons; with change 1 alone, 2.9 to 5.0% of 650,000/s were refused. Two later changes each removed a function with
about 1% of a leader's profile, and were not timed: a bit set for the sessions, and a size hint for output buffers.

## Result

The campaign's full 20 s. Every operation that was not refused was checked, and no run had a violation or an election.

| Commit | Offered | Passes | Refused, % | p99, ms | CPU per operation, µs | Command to verdict, s |
|---|---|---|---|---|---|---|
| `b49c20e` | 400,000/s | 3 of 3 | 0, 0.002, 0 | 21, 19, 17 | 79, 79, 78 | 37, 40, 36 |
| `7c66f95` | 600,000/s | 3 of 3 | 0.4, 0, 0.8 | 59, 32, 65 | 48, 44, 47 | 27, 24, 26 |
| | 700,000/s | 1 of 3 | 2.5, 0.9, 3.3 | 102, 87, 111 | 45, 41, 45 | 29, 26, 31 |
| | 800,000/s | 0 of 3 | 4.1, 3.4, 6.3 | 136, 112, 262 | 42, 39, 42 | 33, 29, 35 |

The old commit's limit of 250,000/s was that of a shared machine. It was not tried above 400,000/s on an idle one.

## Failures and wrong guesses

- The refusals of the 8 s runs were attributed to cold caches, so the full run was expected to pass. It refuses three
  times their share. The most popular directory and the store's runs grow throughout; which of them costs more is unknown.
- Sorting only the memtable keys near a scan's range, and prefetching tied keys, left the sort at 4.6% of a leader's
  profile against 4.4%. It was not kept.
- `MIMALLOC_PURGE_DELAY=-1` gave 43.8, 44.5 and 44.2 µs against 44.8, 43.5 and 44.2.
- All five profiled runs on the shared machine, at 260,000 to 600,000/s, refused too much to pass.

## What remains

Leaders have a flat profile, dominated by CPU cache misses. This one is of four shards at 65,000/s each:

| Work | Share |
|---|---|
| Sending and receiving, in the kernel | 12% |
| `readdir`, which is 3% of the operations | 14% |
| Other reads | 6% |
| Mutations | 13% |
| Prefetched table searches | 11% |
| Transaction messages | 8% |
| Consensus, applying entries and compaction | 7% |
| Encoding messages and the history | 7% |

The busiest leader must become 30 to 50% cheaper, which no single item offers. Serving reads on its two mostly idle followers
would. That was not built: it changes the output gate, the locks that a read sees, and the checker's audit.

## With threads for I/O, searches and merges

The target is now 1,000,000/s, and **it is missed too.** Idle VM, 6 s at that rate, alternating. [core-thread.md](core-thread.md)
describes the designs. No run had a violation, a timeout or an election.

| | I/O threads (`c4de57e`) | Also searches, merges and cheaper queues (`93ad7b1`) |
|---|---|---|
| Served per second | 537,000, 861,000, 810,000 | 861,000, 814,000, 883,000 |
| Latency p99, s | 6.3, 2.9, 4.6 | 2.6, 3.2, 2.4 |
| Server CPU per served operation, µs | 32, 22, 23 | 22, 23, 22 |

The ranges overlap, so what doubled one shard's lookups gains little here. The guess that only the busiest leader limits the rate
was probably wrong. At the target, the servers' 22 µs (which include the final scan) and the load's 8 µs leave 2 of the 32 µs for
disks and checker. A leader starts no threads while it waits for cores; the runs did not record whether any did.

A profile of all servers, four shards at 100,000/s on a shared machine, has page faults of growing heaps at 12%, system calls at
14%, applying entries at 9%, `readdir` at 8% and cache misses in the allocator at 5%. Comparisons of replicas sorted the whole memtable
four times a second, which was 3.5%; they now filter it, which was not timed. What remains is total CPU time, not one thread's.
