# The speed targets that remain missed

Each section has one target, with its profile, its roofline, the designs that were built, and what each gained by itself.

| Target | At `5990ee3` or near it | What limits it |
|---|---|---|
| [The nightly on 6 cores in 100 s](#six-cores) | 112 to 113 s | 575 CPU seconds, which fill 96 s |
| [Half the CPU time of `16b26a0`](#cpu-time-per-operation) | 60% | The rounds that a median of 8 ms needs |
| [3 billion files in 130 s](#3-billion-files-time-to-the-verdict) | 145 s; 173 s on busier hosts | The faults' own 89 s |
| [Their healthy p99 of 50 ms](#3-billion-files-healthy-latency) | 92 ms | Single stalls, also with a warm page cache |
| [A net latency of 1 s](#the-slowest-operation) | 1.4 to 2.3 s | The outage of a deciding shard, which lasts over 1 s |
| [500,000 creates/s on one shard](#creates-on-one-shard) | 204,000 to 223,000 | Serial execution on one thread |
| [1,000,000 checked operations/s](#checked-operations-per-second) | 808,000 | The total CPU time |

`c2257590` has all prototypes behind environment variables, and `bf1f00fe` removes them. The variants of a table ran alternately on
one VM with 8 AMD EPYC cores, with seeds from 1 on, and the tables have all their runs. These VMs had busy hosts. One needed 140 s
for the nightly on all 8 cores, and the same variant differed by 20% within minutes. So the campaigns were scaled down, with the
nightly's rate per shard, and **only large gains could show.**

## Six cores

**Profile.** `perf record -g` of the full nightly on 6 cores of a slow VM, which cost 103 µs per operation and was `inconclusive`:

| Work | Share |
|---|---|
| Servers and load processes in user space | 39% |
| The same in the kernel; `sendto` has 17 points, and `recvfrom` and `epoll_wait` 5 | 31% |
| Checker | 20% |
| Agent: bulk load, scan, crash records, drives and status polls | 9% |
| Page faults, which the rows above include | 7% |

**Roofline.** The faults need 82 s, and 6 cores have 600 CPU seconds in 100 s. The run uses 575, at 80 µs per operation. So the target
needs cores that are 96% busy, and they are 85% busy. The checker pauses above 85%, and does most of its work after the load.

**Designs.** The load is half a nightly on 4 cores: 8 shards, 40,000 operations/s and 48 failovers. An *i* marks an `inconclusive` run.

| Design, on two VMs | To the verdict, s | Healthy p99, ms |
|---|---|---|
| The checker pauses; kept | 25.3, 24.4; 32.7, 25.4 | 68, 83; 385, 90 |
| The checker never pauses | 25.3, 27.9 *i*; 28.8 *i*, 28.2 | 287, 1,360; 395, 512 |
| Also, batches grow to 64 ms instead of 32 | 24.9, 29.6; 27.5, 26.5 | 210, 737; 860, 259 |

Filling the cores gains nothing: recoveries then take longer, so the faults and the load last longer too.

| One change, on a third VM that slowed down in the second round | To the verdict, s | CPU per operation, µs |
|---|---|---|
| None | 25.4, 27.4 | 98, 108 |
| The slower follower is asked after 15 to 20 ms instead of 3 to 4 | 28.4, 31.5 | 109, 115 |
| Two polls of other shards per batch instead of four | 27.0, 33.1 *i* | 103, 121 |
| Three polls per batch in a load process instead of seven | 26.4, 37.1 | 99, 128 |
| Batches grow to 64 ms | 26.4, 35.0 *i* | 103, 126 |
| A read loads no reply records | 29.3, 37.8 | 111, 129 |

None was kept. We had guessed that under CPU pressure nearly every round falls back to both followers, and that this is costly.

## CPU time per operation

[half-the-cores.md](half-the-cores.md) has the profile, a roofline of 66 µs, and the gain of each design that took the cost from 177 µs
to 108. These further ones ran on a quarter of the nightly with spare cores: 4 shards, 20,000 operations/s and 33 failovers. The ratio
divides the servers' CPU time by that of all other processes, which cancels most of the host's drift.

| One change | CPU per operation, µs | Ratio | Its own gain |
|---|---|---|---|
| None | 113, 115, 123 | 1.13, 1.17, 1.19 | |
| A read loads no reply records | 107, 113, 124 | 1.15, 1.18, 1.20 | None |
| The slower follower is asked after 15 to 20 ms | 110, 109, 130 | 1.17, 1.16, 1.21 | None |
| A retained log of 4 MiB instead of 16, as a bound for reading it on demand | 120, 106, 106 | 1.20, 1.14, 1.15 | None, but these runs of 22 s never fill 16 MiB |
| Crash records and histories at compression level -5 instead of 1 | 111, 112, 121 | 1.17, 1.19, 1.22 | About 1 µs, for larger files |
| Status polls every 30 ms instead of 10 | 120, 117, 108 | 1.20, 1.20, 1.18 | About 1 µs |
| Four polls per batch in a load process instead of seven | 116, 123, 107 | 1.23, 1.23, 1.19 | About 2 µs, but the median rises from 7.5 ms to 8.6 |

Together they could save 4 of the missing 20 µs, so none was kept.

## 3 billion files: time to the verdict

[final-scan.md](final-scan.md#digests-instead-of-records) has the profiles and the full runs. The *rehearsal* has one shard of their size:
187.5 million files on three four-core servers with a cold page cache, 4,000 clients, 9,000 operations/s and 10 power losses.

| Step | Roofline | Former design | Present design | Its own gain |
|---|---|---|---|---|
| Bulk load | 12 GB at 0.8 to 2.6 GB/s: 5 to 15 s | | 20 s; generating the records is two thirds of it | |
| Scan | 12 GB at 2.6 GB/s: 4.6 s | Decodes every record: 19.6 s | Compares digests: 4.5 to 5.3 s in eight runs | 15 s |
| Replay of the crashes | The same | Grows the page cache: 17.8 s | Drops what it has read: 4.6 to 5.7 s in eight runs | 13 s |

Each former design ran once. The scan and the replay are now at the speed of the disk. The full run of 145 s had a replay of 21 s, and
its scan took 9 s on the slowest of 48 machines. With a replay of 6 to 9 s it would take 130 to 133 s. A repetition at `f2d80454` with seed 3
**took 173 s,** on machines with busier hosts: 56 s for the bulk load, 93 s for the faults, 14 s for the scan and 10 s for the replay. Each step waits for the slowest machine.

## 3 billion files: healthy latency

**Profile.** In the rehearsal the servers' machines are 84 to 87% idle. The server and its agent take 5 to 6%, the threads that read
the disk 2 to 3.5%, and the network tunnel 3%.

**Roofline.** A batch of 9 ms, a client's two polls, two round trips of 2 ms and a flush allow a p99 of about 20 ms. Most intervals of
250 ms have 17 to 25 ms, also half a second after a failover. A run has 135,000 healthy operations, so one stall of 0.2 s sets its p99.

| Design | Healthy p99, ms | CPU per operation in servers, µs |
|---|---|---|
| Cold followers; kept | 77, 115, 281 | 142, 112, 103 |
| Warm followers: every 20 ms, the leader logs the keys that missed its cache, and followers look them up | 152, 113, 38 | 185, 159, 143 |
| Lazy reply records: a read only tests whether its client is evicted | 381, 237, 86 | 121, 117, 102 |
| A bound for any warming: the whole image is in the page cache; one complete run | 110 | 79 |

The wrong guess was that a cold leader sets this p99. The 281 ms come from a stall of 0.4 s before the first fault, and the bound is no
better than the cold runs. We did not find out whether such stalls are the host's. Warm followers cost 30 to 40% more CPU time in
servers, and their ranges overlap with the cold ones, so they were not kept.

**A profile of the stalls.** That repetition had a healthy p99 of 301 ms. Its machines then ran 25 s of the load without any fault, which gave 332 ms, so failovers and
cold leaders are not the cause there. Meanwhile a probe at niceness -15 slept for 5 ms at a time on every core, and the kernel's counters were sampled.

| Measure | Median machine | The worst machines |
|---|---|---|
| Time taken by the host, on servers | 5% | 31, 33, 41 and 54% |
| The same on one-core load machines | 3% | 19, 35, 54 and 61% |
| Time in which a task waited for the disk, on servers | 0.1% | 10, 10, 14 and 14% |
| Time in which a task waited for memory | None | None |

The probe woke 30 to 104 ms late 241 times, on 19 of the 72 machines. Three of those with the most stolen time had 173 of these. A machine that pauses for 100 ms
cannot give a p99 of 50 ms, and one load machine has 4% of the operations. Single pauses do not predict the p99 of an interval of 250 ms, however (correlation -0.03), and
we did not attribute the slow operations to machines.

## The slowest operation

[transaction-routes.md](transaction-routes.md) has the floor, and compares wounds, the choice of the deciding shard and parallel
prepares, each by itself.

**Profile.** We followed the lock waits of the slowest operations through the histories of the simulated nightly. Seeds 1 and 2 have 777 and
1,720 operations above 1 s, among 5.9 million. In each of the twelve slowest groups, a read waited for a prepare whose deciding shard
had lost its quorum.

| Net latency | Operations | Cause |
|---|---|---|
| 1.0 to 1.2 s | 707; 1,655 | The outage of the deciding shard. **This is the roofline.** |
| 1.2 to 1.4 s | 43; 63 | That shard came back with the same leader, which had lost the queries for its election. The vote was repeated only after the next query, up to 250 ms later. **Fixed:** the rollback check of a restarted leader now triggers that query. |
| 2.0 s | 27; 2, with all above 1.4 s | Two outages in series. With seed 1, the deciding shard had restarted, and could not abort before another participant had answered its rollback check. With seed 2, the reader met the prepare of a second transaction, whose deciding shard then failed too. |

With the fix, `flushline sim campaigns/nightly.toml` has maxima of 1.17, 1.15 and 1.17 s for seeds 1 to 3, against 2.01, 2.17 and 1.32 s.
Only the second row is its gain. Any change alters a seed's schedule, and these three happen to have no two outages in series. The
reduced nightly gave 1.10, 1.16, 1.71 and 1.15 s with the fix, and 1.17, 1.43, 1.09 and 1.14 s without it.

On processes we traced three runs of 8 shards, 30,000 operations/s and 142 failovers, on 8 cores and with the fix. Their maxima are 1.49,
1.55 and 1.52 s. Each of the twelve slowest groups waited for a prepare whose deciding shard was down, for 1.15 to 1.35 s. The remaining 0.2 to 0.4 s
mostly passed in the backlog of the operation's own outage, before it reached the lock.

An abort without that check could contradict a commit that a restored shard has lost, so it stays. Keeping the reader's queue position
[was measured](transaction-routes.md#what-failed), and moves the same wait to every transaction of the directory.

**3 billion files.** After a whole shard has been down for 1.2 s, the rehearsal's leader needs about 0.75 s for the backlog. Its slowest
operation takes 0.9 to 1.05 s net with cold followers, 0.7 to 0.9 s with warm ones, and 0.9 to 1.6 s with lazy reply records. A reader
that waits for such a shard's decision pays for both the outage and that backlog, which leaves no margin below 2 s.

**Dead links.** On processes with three shards, we cut each of eight sets of a leader's links twice, and random links twelve times. The slowest
cross-shard operation took 0.39 s without the links to clients, 0.47 s without those to other shards, and at most 0.65 s. Stalls of 2 s
are known only [with relays](relays.md#replacing-a-relay), above 32 shards.

## Creates on one shard

[core-thread.md](core-thread.md) has the profile and the roofline: the leader's thread may take 2 µs for a create, and takes 4.5 to 4.9 on a
fast host. The load here is `bench create --count 1500000 --outstanding 8000 --threads 2 --interface driver`, with disks in tmpfs.

| Design | Creates/s, in thousands | Leader's thread, µs | A follower's thread, µs |
|---|---|---|---|
| One entry for each create; kept | 104, 127, 126 | 9.5, 7.7, 7.8 | 3.0, 2.4, 2.3 |
| One entry for a batch of up to 64 KiB | 120, 136, 144 | 8.2, 7.2, 6.9 | 1.7, 1.5, 1.5 |
| Also, the directory's inode and the inode count are written and indexed once per entry | 124, 132, 138 | 8.0, 7.5, 7.2 | 1.6, 1.6, 1.6 |

| The threads, each by itself | Creates/s, in thousands | Its own gain |
|---|---|---|
| All | 118, 119, 124 | |
| Without the search threads | 102, 108, 103 | 15% |
| Also without the I/O threads | 95, 93, 97 | 10% |
| All but the merge thread | 104, 100, 114 | 13% |

One entry for a batch gains 7 to 16%, and saves a third of a follower's time. One index update gains nothing more: those two records
are always in the CPU cache. The target needs a factor of 2.4. The prototype gives a batch one LSN and one label, so the checker can no
longer order its calls. It would need a new stored format and new audits, and was not kept.

## Checked operations per second

**Profile.** A quarter of `saturation.toml` on a busy machine, at 47 µs per operation: the checker has 34%, the leaders 29%, the load
processes 18%, the followers 9%, and the agent with the bulk load and the scan 8%. [saturation.md](saturation.md#what-remains) divides a leader's time.

**Roofline.** 32 cores have 32 µs for each of 1,000,000 operations. Without the checker, which can follow the load, that profile has 31 µs.
The busiest leader gets 12% of the load, and may take 8 µs for each operation.

**Designs.** 4 shards get 250,000 operations/s for 6 s on 8 cores, which is the target's rate per core.

| Design | Served per second, in thousands | CPU per operation in servers, µs |
|---|---|---|
| Threads start only with spare cores; kept | 214, 250, 250 | 22.7, 18.1, 18.7 |
| No I/O or search threads | 211 *i*, 238, 213 | 21.4, 20.0, 22.7 |
| Always those threads | 247, 214 *i*, 229 *i* | 20.2, 22.7, 21.2 |
| Batches grow earlier, and to 64 ms | 232, 234, 250 | 20.5, 21.2, 16.6 |
| The slower follower is asked after 15 to 20 ms | 206 *i*, 237, 244 | 21.6, 20.0, 18.1 |

No design gains more than the host's drift. The present one passed all three runs, the first with a backlog of seconds. With 16 shards
the busiest leader is likely to be the limit before the cores are.

## Throughput against earlier commits

These ran alternately on an idle VM with 32 cores, and are all the runs. `baseline` has no `cluster up`, and gave no verdict for `saturation.toml` within 70 s.
[half-the-cores.md](half-the-cores.md#result) compares the nightly with both commits.

| Measure | `16b26a0` | `f2d80454` |
|---|---|---|
| `bench create --count 1500000 --outstanding 8000 --threads 4 --interface driver`, thousands per second | 265, 241, 204 | 276, 217, 189 |
| `saturation.toml`, seeds 931 to 933, thousands per second; all `inconclusive` | 760, 774, 786 | 781, 776, 767 |
| Its time to the verdict, s | 50, 53, 50 | 33, 37, 33 |
| Its CPU time, s | 733, 750, 722 | 643, 676, 649 |
| Its p99, ms | 528, 326, 184 | 926, 1,081, 1,114 |
| Its slowest operation, s | 13.2, 10.6, 11.8 | 3.7, 2.5, 1.7 |

Neither throughput has changed by more than the host's drift.
