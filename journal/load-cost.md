# The cost of generating load

`machine-overload.toml` served 84 to 89% of its peak on 32 cores and recovered in 4.9 to 5.2 s, against 90% and 5 s
([flow-control.md](flow-control.md#the-whole-machine)). The nightly was to cost 90 µs per operation instead of 105, and to pass on 6 cores in 100 s.

All runs used 8 cores, or fewer where stated, of a 32-core AMD EPYC VM **whose other cores were busy,** at a load average of 40 to 100. One build's
peak varied from 150,000 to 205,000/s, so the profiles show small gains better than the totals do.

The *quarter* has 12 shards, 250,000 files, 3,000 clients and a quarter of each rate. Its builds had a `max_direct_shards` of 8, which forces relays.

## Profile and roofline

Percent of the machine, in 4 s of the overload of 500,000 arrivals/s, with seed 1. Each row adds to the one above, and is one run.

| Change | Load processes | Generating | Submitting | Recording | Their system calls | Peak per second |
|---|---|---|---|---|---|---|
| None (30b9d8e9) | 48.4 | 7.0 | 11.1 | 4.7 | 3.9 | 167,000 |
| A cheaper generator, the allocator's cache, rewinding queues, and a sorted array of pending operations | 46.6 | 5.1 | 9.5 | 4.8 | 4.7 | 166,000 |
| Compact refusals, and a hash table instead of that array | 40.2 | 4.9 | 6.8 | 3.5 | 4.8 | 170,000 |
| 17 load processes instead of 34 | 35.4 | 3.8 | 6.3 | 3.8 | 2.8 | 202,000 |

Generating, submitting and recording thus fell from 3.6 to 2.2 µs per arrival, although a fifth more were admitted. The arithmetic of a refused arrival
needs an estimated 0.3 µs. Most of the rest appears to be cache misses, because 50 to 70 processes share 8 cores. The VM has no hardware counters to confirm that.

| Change | Its own gain |
|---|---|
| The generator builds no name for a `getattr` or `setattr`, has a table for the mix, and accepts most Zipf samples by a squeeze test | 7.0 to 5.8% |
| The main thread reuses the small blocks that it has freed last | mimalloc's free lists had 4.4% of the machine, and have about 1%. Some of the misses moved to the first write. |
| A refusal is one record without arguments, and no output. It had been two records and a result, which also kept the driver from sleeping. | 6.4 points together with the hash table; not separated |
| A drained output queue restarts at its first slot | `memmove` in load processes fell from 3.3 to 2.7%, with the generator's change |
| A load process with relays takes 30,000 arrivals/s instead of 15,000 | 4.8 points |
| After the load, each checker pool may use all cores | 8.9 and 8.9 s to 8.3 and 7.9 s for an overload; 38.6 to 35.0 s for a nightly on 6 cores |

A refused arrival still allocates its name, if it has one. Asking the client before generating the call would save that, but the shard of a name
in a striped directory depends on the name.

## Recovery

Recovery was the time to serve the backlog. When the overload ended, 570,000 operations were pending, or 3.4 s of results, because a client's limit
included the burst with which the overload had begun. Cheaper arrivals hardly changed that: 3.1 and 3.7 s, against 3.6 to 4.3 s. On 5 cores one run did not
recover at all. The rule of 62bf41ef, which drains that burst, fixed it.

## Result

Alternating runs with seeds from 1 on. "After" includes 62bf41ef. No run had a timeout or dropped an arrival.

| Arrivals per second | Code | Multiple of the peak | Peak, thousands per second | Share served, % | Recovery, s | Spurious elections |
|---|---|---|---|---|---|---|
| 500,000 | 30b9d8e9 | 3.2, 2.4, 3.3 | 156, 205, 150 | 89, 100, 97 | 3.2, 3.8, 4.5 | 0, 0, 1 |
| 500,000 | After | 2.1, 2.2, 2.1 | 238, 229, 243 | 100, 100, 100 | 2.4, 1.8, 1.5 | 0 |
| 1,000,000 | 30b9d8e9 | 5.8, 8.2 | 173, 122 | 70, 80 | 3.5, 3.2 | 0 |
| 1,000,000 | After | 5.3, 5.6 | 189, 178 | 100, 100 | 1.9, 1.5 | 0 |

With 5 cores, as a model of a slow host, six runs of nearly that code served 96 to 100% at 3.6 to 4.7 times the peak, and recovered in 1.5 to 2.7 s. **Three of them
dropped 0.5 to 0.8% of the arrivals,** about one second of one process. That happened with 17 load processes (two of three runs) and with 23 (one of three).

The unchanged campaign then passed on 32 idle cores, without the allocator's cache, in [three runs of three](mixed-commit-measurements.md#overload). `overload.toml` was
`inconclusive` there, because 200,000 operations/s were only 1.8 times its shard's capacity. With 500,000 it passed with seeds 924 and 925.

## The nightly

**Both targets are missed, and no gain is visible.** Half a nightly (8 shards, 2 million files, 40,000 operations/s, about 25 s) leaves half of the 8 cores idle.

| Code | CPU per operation with seeds 1 and 2, µs |
|---|---|
| 30b9d8e9 | 105.7, 100.7 |
| 1ebce68b without the allocator's cache | 101.9, 100.5 |
| 1ebce68b | 100.3, 100.5 |

The nightly refuses nothing, and generating and submitting had only 4 µs of it. The kernel has 41, of which 14 send datagrams and 7 send between servers.

The full nightly ran once on each number of cores, with seed 201. On 6 cores it passed in 156 s at 88 µs, with 108 s of load during which the cores were 98% busy.
On 8 cores the final code passed in 101 s at 90 µs, offered 99.9% of the load, and had no refusal, timeout or spurious election.

The check of the first run, repeated alone, used 3.2 of 6 cores, and 3.8 with the larger pools. The likely limit is that every window waits for its slowest shard.

## What failed

- **The cache of freed blocks** (1044ba30) was removed again. It put 100 lines of `unsafe` code under every server, and gained nothing that the nightly could show.
  The figures above include it.
- **A sorted array for a session's operations** was hardly faster than the two trees: with a backlog, its binary search missed the cache as often.
- **12 load processes** with the old code dropped 15% of the arrivals.
- **A table of the 2,048 most popular leaves** left `get_directory` at 1.8% of the machine, against 1.9%. One cache miss costs as much as the arithmetic.
- **Huge pages for the executable** gave 103, 98 and 96 µs against 96, 96 and 98.
- **Reusing the 2 MiB buffer of scrub reads** left the clearing of pages in those reads at 0.26% of the machine, against 0.33%. We had blamed the scrub
  for what is probably the growth of the block cache.

## Not built

The checker could use only the idle cycles of a small machine if it ran with `SCHED_IDLE` inside the agent, whose autogroup also holds the servers and load
processes. This VM had no idle cycles on 6 cores with which to test that.
