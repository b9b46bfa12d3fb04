# Where the time goes

This entry has one table of the main job at full size for each large change, oldest first. [time-report.md](time-report.md) explains how a run
measures its own table.

## At `122832d0`

The machines were 48 four-core servers, 24 two-core load machines and a controller. They were AMD EPYC virtual machines with a round trip
of 2 ms, whose speeds differ by up to a factor of 2, and whose traffic passes through tunnels that use their own cores. That build had no time
report, so a script sampled each machine's kernel counters every 0.5 s.

The nightly with 3 billion files, a cold cache and seed 9 passed in **126 s. Its limit is 81 s.** Seed 5 took 141 s on other machines, where the
bulk load needed 32 s.

| Phase | Duration, s | Limit, s | Half, 90% and all finished after, s | Servers' cores: computing, sending, disk, stolen, idle, % | Why the last were last |
|---|---|---|---|---|---|
| Bulk load | 20.9 | 6.9 | 15.1, 17.2, 19.9 | 71, 2, 1, 1, 26 | They had slower processors, and generating the records is the bottleneck. |
| Load and faults | 90.6 | 68.8 | Of the faults: 44.7, 78.0, 88.7 | 7, 12, 1, 4, 75 | Every machine waits for the schedule. A recovery lengthens a fault by a median of 0.14 s. |
| Final scan | 8.1 | 4.9 | 4.4, 6.5, 7.6 | 37, 5, 19, 3, 36 | Their disks read 1.6 GiB/s, and the others 2.9. |
| Crash replay | 6.3 | 0 | 3.8, 5.6, 6.3 | 24, 4, 34, 2, 35 | The same disks, because the replay read each 11.8 GB image again. |

The shares cover the time until 90% had finished, and the whole phase for the faults. "Sending" is all busy time outside Flushline's threads.

**The limit.** Each server writes and later reads 11.8 GB, and the median disk writes 1.7 GB/s and reads 2.4 GB/s. The faults occupy 407
shard-seconds, of which the schedule allows six at a time, after a first second without faults. The replay could run during the faults.

**Single requests** took 16 ms at the median and 1,507 ms at the 99th percentile. Those that needed no faulted shard took 14 and 107 ms, where
the network and two flushes need about 6.

### With more load

| Machines | Load | Result |
|---|---|---|
| Those 73, with 3 billion files | The nightly at 240,000 operations/s, seeds 8 and 10 | Both `inconclusive`, with 283,356 and 0 refusals and 72 and 1 timeouts. The p99 was 11.9 and 7.2 s. |
| The same | Six rising rates without faults | Refusals start at 240,000/s. Of 640,000/s it served 493,000. |
| One with 32 cores | The nightly | `pass` in 86 s, with 100 µs of CPU time per operation and 76% of the cores idle |
| The same | Ten times the clients, at 240,000, 400,000 and 800,000/s | `pass` in 91 s; `inconclusive`; 17% refused or dropped, and a verdict after 244 s |

At 240,000/s the servers' cores were 69% idle, but on 43 of the 48 machines the replica's one thread was over 85% busy at some time. A new
leader meets an outage's backlog with a cold cache, and its other cores cannot help. In the simulator, where computing takes no time, the
same campaign meets its latency limits at 800,000/s.

**What follows from this.** The machines mostly wait at the customer's load, and for the schedule, which no change of the service shortens.
At ten times that load single threads are busy, so each must get less to do: [the batch data path](batch-path-interfaces.md). Outside the faults,
the replay need not be a phase at all, and the bulk load takes three times its limit.

## After the first steps of the batch data path

Only separate machines with real disks can answer these questions:

1. How many random reads do the servers' disks complete? That bounds a cold leader, and so the limit at ten times the load.
2. What do the replay during the faults and the bulk load without barriers take off the nightly with 3 billion files?
3. At which rate does that nightly fail now, and what is busy then?

Commit `31f4caab` ran on 73 new machines of the same sizes. Their hosts were busier than before: they took 14% of the median server's cores during the
load, and 57% of the worst one's. So `122832d0` ran between the two runs of the new commit, on the same machines. These are all the runs, one of each.

### Random reads

Each server read random 8 KiB blocks of its 11.8 GB image with `O_DIRECT`, for 2 s at each depth, while all others did the same.

| Reads in flight | Slowest machine, reads/s | Fifth slowest | Median | Fastest | CPU time per read, µs |
|---:|---:|---:|---:|---:|---:|
| 1 | 4,800 | 7,600 | 13,100 | 20,500 | 28 |
| 16 | 15,900 | 23,200 | 49,500 | 91,700 | 16 |
| 64 | 20,500 | 30,700 | 77,900 | 121,400 | 14 |
| 256 | 25,700 | 41,500 | 82,300 | 132,900 | 18 |

At 240,000 operations/s the servers read 88 GiB, which is half a block per operation. At the same ratio, 800,000/s would need 25,000 reads/s on
an average leader and about 40,000 on the busiest, before any backlog. The median disk has twice that, and a tenth of the disks have less. So at that load
a slow disk is a limit by itself, unless a leader reads less or moves to another machine.

### The nightly

With seed 11 it passed in **153 s, where `122832d0` took 184 s.** The limit is still 81 s.

| Phase | `122832d0`, s | Duration, s | Limit, s | Half, 90% and all finished after, s | Servers' cores: computing, kernel, network, disk, stolen, idle, % | Why the last were last |
|---|---|---|---|---|---|---|
| Bulk load and startup | 56.1 | 37.5 | 6.9 | 15.7, 29.0, 33.6 | 37, 7, 0, 3, 4, 48 | The last four used about as much CPU time as the median one, 52 s against 50. They lost 11 to 21% of their cores to the host, waited for their disks for 7 to 10%, and idled for about 30%. |
| Load, faults and drain | 102.5 | 95.3 | 68.8 | Of the faults: 46.2, 80.5, 92.9 | 6, 13, 3, 1, 16, 61 | All wait for the schedule. A recovery takes 0.26 s on average, which is 15 s of the schedule. |
| Final scan | 16.7 | 18.1 | 4.9 | 5.9, 13.6, 17.7 | 12, 15, 2, 8, 16, 47 | The hosts took 48 to 67% of the last four machines' cores. |
| Crash replay | 8.8 | 0.0 | 0 | | | All 648 had been replayed during the faults. |
| Check and the rest | 0.2 | 1.6 | 0 | | | |

Requests took 25 ms at the median and 2,327 ms at the 99th percentile, against 31 and 2,408. Healthy ones took 15 and 582 ms, against 20 and 590.
**The median stall rose from 261 to 347 ms,** and there were 3 spurious elections instead of none. One pair of runs on such hosts does not show whether the code caused that.
On one machine the same commit had a longer stall too, because it indexed [resident tables](resident-tables.md) on the main thread. That is fixed, but was not measured on these machines again.

The bulk load took 30.8 s in the next run, with half of the machines finished after 14.4 s. So its duration is set by the hosts, and these runs do not
show a gain from removing its barriers or from the cheaper names: the median machine still needs 50 CPU seconds. A profile of it is flat over the
generator, the varints, the block builder and the clearing of new pages.

**What follows from this.** The tails are now 30 s of the run: 18 s in the bulk load and 12 s in the scan, from the median machine to the last. Making the
machines' work cheaper would shorten them in proportion, but not remove them. The load could start once two replicas of each shard are loaded, and a
slow machine could scan while the last faults run.

### Three times the load

`nightly-10x.toml` at 240,000 operations/s with seed 12 was `inconclusive` after 154 s: 1.3% refused, 6 timeouts, and a healthy p99 of 2,261 ms. That is no better
than `122832d0` on quieter hosts, although a leader now needs far fewer instructions for a cached request.

During the load the servers' cores were 9% computing, 14% in the kernel, 11% stolen and 63% idle. Yet the main threads of each shard were saturated for 11 to 41 s, at an
average of only 13,000 to 23,000 operations/s. Execution alone cannot explain that. The kernel's share includes the tunnels, so it proves nothing. The candidates are the reads of
the base image that the main thread attempts itself, the page faults of a process whose cache grows, and the small batches of a server that answers at once. No profile was taken on these machines. That comes first.

### On one machine

The nightly ran on 32 idle cores, alternately at `122832d0` and at `e1e03ad7`, with seeds 101 to 103.

| | `122832d0` | `e1e03ad7` |
|---|---|---|
| Command to verdict, s | 89.7, 88.1, 87.8 | 86.3, 85.2, 85.7 |
| Crashes replayed | None | All 648 |
| From the start of a leader's power loss to its power-on, mean, s | 1.030, 1.029, 1.026 | 1.003, 1.003, 1.002 |
| From a power-on until the shard has caught up, mean, s | 0.146, 0.140, 0.137 | 0.143, 0.136, 0.133 |

The second without power used to begin only after the crash record was written. It now counts from the cut, which by itself saves 27 ms in each of
about 360 fault slots, or 1.6 s of the schedule. With more writes between two crashes it saves more: records took up to 0.14 s at 20,000 operations/s on a shard.

The recoveries are 8 s of the schedule, and no one step dominates them. On a busy machine, the new process starts 15 to 35 ms after the power-on and applies its first entry
after 40 to 100 ms. The catch-up and the status polls take the rest.

Commit `d6778aca`, which has all these first steps, then ran alternately with `122832d0` on seeds 111 to 113. All six runs passed.

| | `122832d0` | `d6778aca` |
|---|---|---|
| Command to verdict, s | 89.2, 88.7, 88.1 | 84.8, 85.0, 85.7 |
| Load and faults, s | | 81.3, 81.6, 82.5 |
| Cores during the load: computing, kernel, network, idle, % | | 32 to 33, 16, 9, 41 to 42 |
| Stall p50, ms | 137.1, 134.4, 132.0 | 136.6, 133.8, 136.1 |
| Healthy p50, ms | 7.9, 8.0, 7.7 | 1.0, 1.0, 1.1 |
| Healthy p99, ms | 29.6, 29.2, 28.3 | 32.0, 31.4, 31.9 |
| CPU time, s | 809, 807, 746 | 1,547, 1,543, 1,557 |
| Largest server, MiB | 127, 126, 126 | 224, 232, 217 |
| Spurious elections | 0, 0, 0 | 0, 0, 1 |

Answering at once has doubled the CPU time at this load, and resident tables have nearly doubled the memory. The spurious election was not examined.

### Ten times the load on one machine

`nightly-10x.toml` ran once at `d6778aca` with seed 121, and was `inconclusive` after 185 s. It completed 532,000 operations/s, and 30% of the scheduled ones were refused or dropped.

| Phase | Duration, s | Limit, s | Cores: computing, kernel, network, idle, % |
|---|---|---|---|
| Load and faults | 90.4 | 68.8 | 74, 17, 2, 7 |
| Drain | 7.1 | 0 | 60, 10, 2, 27 |
| Check | 81.6 | 0 | 29, 4, 0, 67 |

| Process | CPU time, s | Per completed operation, µs |
|---|---|---|
| Servers | 1,614 | 32 |
| Load | 838 | 17 |
| Agent, with the simulated drives and the crash records | 359 | 7 |
| Checker | 978 | 19 |

**What stands in the way.** 32 cores have 40 µs for each of 800,000 operations/s, and this run used 75. The load and the checker cost two to three times what they do
without faults and a backlog, which is 9 and 6 µs. The load's figure includes the refused calls. The checker pauses on busy cores, so most of its work followed the load, and it then left two thirds of the cores idle.

The three scale failures passed with seed 123: 4,000 parked waiters in 77 s, a lock chain of depth 14 in 37 s, and 10,000 pending writes in 19 s.

## A cold leader on separate machines

The main threads' saturation at 15,000 operations/s had no profile, and one machine has neither those disks nor that network. So the question for ten
machines was what a leader's threads do there at 50,000 operations/s per shard. They ran two shards with the full 187 million files each, 13 failovers and seed 21.
The last three runs shared their machines, in this order.

| Build | Served of 100,000/s | Net p99, s | Servers' CPU time, s | CPU time for the leaders' reads, s in 10 s | Bulk load: half, all, s |
|---|---:|---:|---:|---:|---|
| `e45b56b8`: 64 threads, buffered | 48,400 | 7.6 | 81 | 14.7 | 13.7, 22.2 |
| `572d021f`: io_uring, buffered | 71,700 | 7.9 | 68 | 13.1 | 7.6, 10.2 |
| The same with direct first reads | 92,900 | 5.3 | 60 | 6.3 | 7.5, 9.8 |
| `572d021f` again | 88,600 | 5.4 | 66 | 10.5 | 7.8, 9.5 |

The two runs of one build differ by more than the builds do, so only the CPU time of the reads speaks for direct reads.

Our guess, the reads that the main thread attempts itself, was wrong. At `e45b56b8` that thread needed about 40 µs per operation: 15 to 20% for the first
touch of new pages, which the hypervisor must supply again to each restarted process, 4% for a linear scan on each read, 4% for checksums, and
the rest flat over repeated searches. At `572d021f` it needed 20 µs and was still saturated, while no reader thread ran and three cores idled.

## With witnesses, batched cold reads and readers

The next question needed all 73 machines: how long does the nightly with 3 billion files take now, and what limits it at ten times the load?
Commit `07f9da71` ran once at each load, with two witnesses for each shard. The hosts took 7 to 9% of the servers' cores during the load, and up to 39% of the worst one's.
A third run, at 320,000 operations/s, ended at once with `error`, because the images of the first two still filled the disks.

### The nightly

With seed 23 it passed in **122 s. Its limit is 81 s.**

| Phase | Duration, s | Limit, s | Half, 90% and all finished after, s | Servers' cores: computing, kernel, network, disk, stolen, idle, % | Why the last were last |
|---|---|---|---|---|---|
| Bulk load | 23.2 | 6.9 | 10.6, 13.9, 22.4 | 35, 15, 1, 5, 4, 40 | The last two used less CPU time than the median one, 21 and 24 s against 27, and waited twice as long for their disks. The third lost 28% of its cores to the host. |
| Startup | 2.0 | 0 | | | |
| Load, faults and drain | 87.2 | 68.8 | Of the faults: 42.1, 75.2, 85.7 | 5, 13, 3, 14, 9, 55 | All wait for the schedule. A recovery takes 0.17 s on average, which is 10 s of the schedule. |
| Final scan | 7.7 | 4.9 | 3.3, 5.6, 7.6 | 13, 9, 3, 33, 10, 33 | The hosts took half of the last two machines' cores. |
| Check and the rest | 1.5 | 0 | | | All 680 crashes had been replayed during the faults. |

Requests took 15 ms at the median and 1,360 ms at the 99th percentile, and healthy ones 12 and 103 ms. The median stall was 164 ms.

**What stands in the way of 100 s.** With no tail at all the run would take 105 s: 11 to load, 2 to start, 87 for the faults, 3 to scan and 2 to finish. The tails add 16 s.
So both must shrink. The load could start once two replicas of each shard are loaded, which removes most of the first tail. A recovery is flat over the start of the process (20 ms on
one machine), the opening of the store, the catch-up and the status polls.

### Ten times the load

With seed 22 it was **`inconclusive` after 137 s.** It served 594,000 of 800,000 operations/s, where `31f4caab` had failed at 240,000. 23% were refused, and 1,615 timed out.

| Phase | Duration, s | Limit, s | Half, 90% and all finished after, s | Servers' cores: computing, kernel, network, disk, stolen, idle, % | Why the last were last |
|---|---|---|---|---|---|
| Bulk load | 22.0 | 6.9 | 8.6, 10.9, 21.6 | 44, 18, 0, 2, 3, 32 | The hosts took 24 and 40% of the last two machines' cores. |
| Startup | 1.8 | 0 | | | |
| Load and faults | 96.7 | 68.8 | Of the faults: 49.9, 85.3, 96.6 | 11, 14, 2, 13, 7, 52 | A recovery takes 0.31 s on average, which is 18 s of the schedule. |
| Drain | 7.0 | 0 | | 8, 10, 2, 19, 5, 56 | The backlogs. |
| Final scan | 7.5 | 4.9 | 3.4, 5.4, 7.4 | 16, 8, 2, 35, 5, 33 | A host, and two slower disks. |
| Check and the rest | 1.9 | 0 | | | The checker ended 1.3 s after the scan. |

Requests took 573 ms at the median and 13.4 s at the 99th percentile, and healthy ones 188 ms and 3.8 s. The slowest healthy one waited 6.6 s in its client and 0.14 s for the service.

**What stands in the way.** The leaders' main threads were saturated for 24 to 69 s of the 97, and for about 50 s on the median shard.
Each shard served only 24,000 to 51,000 operations/s. The machines were half idle, the median load machine too. The servers read 259 GiB, or about 0.55 blocks per operation,
which is 21,000 reads/s on an average leader and as much as the slowest disks can do. The profiles of the leaders were lost with the full disks, so it is not known how much the readers took over.

### On one machine

The nightly ran on 32 cores, alternately at `122832d0` and at `d97c504b`, with seeds 211 to 213. All six runs passed. Only the new build has witnesses.
The host was busy: the cores waited for it for 31 to 242 s in the old build's runs, and for more in the longer jobs that held the new build's.

| | `122832d0` | `d97c504b` |
|---|---|---|
| Command to verdict, s | 93.3, 88.3, 89.4 | 87.5, 86.6, 87.0 |
| Stall p50, ms | 148.3, 135.0, 138.6 | 135.6, 131.6, 133.2 |
| Healthy p50, ms | 8.8, 8.1, 8.3 | 5.5, 4.8, 5.6 |
| Healthy p99, ms | 34.3, 29.7, 30.3 | 45.8, 37.4, 41.5 |
| CPU time, s | 1,008, 821, 913 | 1,152, 1,119, 1,150 |
| Largest server, MiB | 132, 131, 129 | 161, 155, 157 |

**The healthy p50 misses its 3 ms again.** It was 1.0 ms at `d6778aca`, with 1,550 s of CPU time. The [batch interval](batch-interval.md) of a busy server and the load's poll
interval trade the one for the other. Their shares, and those of the witnesses and the host, were not separated. On 8 cores seed 223 passed in 100 s, with a healthy p50 of 61 ms.

These are all the runs at higher loads, one of each. The CPU times are in µs per completed operation.

| Build | Campaign and seed | Served, per s | Servers, load, agent, checker | Check after the load | Result |
|---|---|---:|---|---|---|
| `572d021f` | `nightly-10x.toml`, 201 | 624,000 | 27, 12, 5, 15 | 61 s, cores 67% idle | `inconclusive` after 165 s |
| `572d021f` | The same at 600,000/s, 203 | 561,000 | 29, 9, 5, 12 | 27 s, 62% idle | `inconclusive` after 122 s |
| `d97c504b` | `nightly-10x.toml`, 221 | | | | Stopped after 200 s without a verdict |
| `572d021f` | `saturation.toml` at 2,000,000/s, 202 | 1,175,000 | 16, 9, 1, 10 | 13 s, 49% idle | `inconclusive` after 38 s |
| `d97c504b` | The same, 222 | 1,176,000 | 16, 8, 1, 11 | 11 s, 41% idle | `inconclusive` after 37 s |

The stopped run left no figures. The host kept the cores waiting for 1,034 s of the job that held it, so it does not show whether the later changes made this campaign worse.

**What stands in the way.** The sum is 59 µs where 40 are available, and 36 where `saturation.toml` has 16. Small runs on idle cores cost about half as much per operation, so they do not predict this.
Even at 600,000/s, with 16% of the cores idle, the busiest shard's main thread was saturated for 48 s. That shard has no leader or a backlog for much of the run, so it must drain at about 200,000 operations/s.

`failover-test` passed 400 power losses of etcd on the same machine in 57, 51 and 50 s, with `--jobs 32` and seeds 121 to 123. Of the 920 crashes of each run, 769 to 796 had pending writes.

## With leases and fair shares

The unchanged nightly ran on an idle VM with 32 AMD EPYC cores, alternately at `0b00fd29` and at `c2bf33dc`, with seeds 311 to 313 in this order. It has 10 million files
and no witnesses, unlike the runs of `d97c504b` above. These are all the runs. Each passed with 400 failovers, and had no timeout, refusal or spurious election.

| | `0b00fd29` | `c2bf33dc` |
|---|---|---|
| Command to verdict, s | 84.1, 83.5, 83.2 | 83.4, 83.6, 83.2 |
| Load and faults, s; the limit is 68.8 | 81.1, 80.8, 80.5 | 80.8, 80.7, 80.6 |
| Cores during the load: computing, kernel, network, idle, % | 19, 10 to 11, 4, 65 to 67 | 22, 11, 5, 61 to 62 |
| Offered operations, thousands | 6,489, 6,458, 6,443 | 6,467, 6,450, 6,447 |
| Completed operations, thousands | 6,493, 6,461, 6,446 | 6,892, 6,837, 6,754 |
| Stall p50, ms | 131.2, 127.6, 127.7 | 133.9, 132.7, 132.7 |
| Stall p99, ms | 277.8, 168.0, 178.5 | 225.5, 174.6, 290.6 |
| Longest stall, ms | 290.0, 200.6, 344.1 | 306.9, 179.2, 388.1 |
| Overall p50, ms | 4.1, 3.9, 4.0 | 3.2, 3.2, 3.1 |
| Overall p99, ms | 1,212, 1,172, 1,196 | 1,221, 1,188, 1,212 |
| Slowest operation, s | 7.7, 4.8, 4.4 | 5.0, 4.9, 5.8 |
| Healthy operations, % | 62, 62, 62 | 58, 59, 60 |
| Healthy p50, ms | 3.6, 3.5, 3.6 | 2.7, 2.7, 2.7 |
| Healthy p99, ms | 33.8, 31.6, 30.2 | 27.9, 30.3, 26.6 |
| Slowest healthy operation, ms | 645, 378, 245 | 646, 764, 155 |
| CPU time, s | 941, 882, 901 | 1,015, 1,019, 1,029 |
| In servers, s | 628, 590, 601 | 696, 699, 706 |
| In load processes, s | 157, 153, 156 | 171, 172, 172 |
| In agents, s | 75, 60, 64 | 65, 62, 65 |
| In the controller, s | 82, 79, 81 | 84, 85, 86 |
| Largest server, MiB | 154, 154, 159 | 180, 199, 193 |
| The cores' wait for the host, s | 1.8, 1.7, 1.6 | 1.8, 5.3, 2.1 |

The new build's wait for the host also covers the two campaigns below, which followed each of its nightlies. The other phases took about 3 s together, and their finish times were not kept.

The time to the verdict is unchanged, because the schedule sets it. The healthy p50 fell by a quarter, and is now below its 3 ms.
**In the medians, the servers' CPU time rose by 16%, the total by 13%, the largest server's memory by 25% and the stall p50 by 5 ms.** The ranges of these four do not overlap.
The clients also complete 307,000 to 425,000 operations beyond the offered ones, where the old build completed about 3,300. These runs do not separate the causes of any of these changes.

### A job's start and a greedy job

Only `c2bf33dc` has these campaigns. All six runs passed. Neither the job, its writer nor a light job had a refusal or a timeout.

| Campaign | Measure | Seeds 311, 312, 313 |
|---|---|---|
| `job-start.toml` | Until the last client finishes, s; 15 are allowed | 13.3, 13.1, 14.6 |
| | Command to verdict, s | 19.2, 19.4, 20.1 |
| | Checked operations, millions | 57.1, 55.9, 56.3 |
| | Stall, ms | 428, 419, 418 |
| | The job's p99, ms | 76.8, 65.0, 68.1 |
| | The writer's p50, ms | 10.4, 10.6, 13.0 |
| | The writer's p99, ms | 725, 631, 799 |
| `greedy-job.toml` | Command to verdict, s | 26.3, 26.8, 26.6 |
| | Peak, operations/s | 189,514, 170,268, 181,252 |
| | Highest offered rate, times the peak | 3.6, 4.0, 3.8 |
| | Results at that rate, % of the peak | 93, 99, 94 |
| | Recovery of the latency, s | 1.8, 1.9, 2.0 |
| | p99 of `interactive`, ms | 19.5, 18.7, 20.9 |
| | p99 of `checkpoint`, ms | 26.2, 25.2, 27.5 |

An earlier build passed `greedy-job.toml` once with seed 303, at 4.8 times a peak of 152,000 operations/s. The two p99 were 21.5 and 28.7 ms, and `cluster top` listed the greedy job first.

## Ten times the load, with leases

`nightly-10x.toml` ran with 35% of its faults on idle VMs with 32 AMD EPYC cores, with seeds 401 to 403. The first two builds alternated on one VM, and the third ran on another. These are
all the runs, and **all were `inconclusive`.** The first run on each VM had 19 to 21% of kernel time instead of 11 to 13%.

| | `8cea658c` | With the [rule for repeats](lease-cache.md#leases-that-cost-the-nightly) | `5d211938` |
|---|---|---|---|
| Load processes | 10 | 10 | 16 |
| Completed, thousands per second | 624, 732, 712 | 732, 754, 736 | 647, 764, 702 |
| Refused, thousands | 1,841, 1,019, 993 | 210, 971, 635 | 2,465, 502, 594 |
| Not offered, thousands | 2,758, 0, 191 | 457, 1, 285 | 179, 19, 65 |
| Healthy p50, ms; 20 are allowed | 57, 41, 28 | 24, 33, 26 | 45, 36, 24 |
| Healthy p99, ms; 150 are allowed | 2,245, 1,892, 1,409 | 954, 1,045, 1,131 | 2,277, 2,081, 1,589 |
| Stall p99, ms; 400 are allowed | 634, 396, 432 | 366, 660, 403 | 799, 463, 463 |
| Servers, µs per operation | 25.9, 23.7, 24.3 | 23.8, 23.1, 23.5 | 25.6, 22.4, 23.2 |
| Load | 10.3, 9.2, 8.6 | 8.2, 8.5, 8.5 | 10.9, 9.1, 9.5 |
| Agent | 5.4, 3.4, 3.8 | 3.7, 3.5, 3.7 | 5.3, 3.4, 3.6 |
| Checker | 13.9, 12.5, 12.5 | 12.0, 12.6, 12.2 | 13.5, 11.8, 11.9 |
| Load and faults, s; the limit is about 25 | 39.1, 33.3, 34.5 | 33.1, 33.4, 33.4 | 41.6, 34.6, 35.7 |
| Idle cores meanwhile, % | 13, 12, 12 | 11, 12, 12 | 7, 10, 11 |
| Check after the load, s; the limit is 0 | 21.2, 19.7, 15.3 | 12.6, 16.3, 13.9 | 19.2, 14.3, 12.3 |
| Idle cores meanwhile, % | 60, 62, 58 | 58, 59, 59 | 56, 54, 58 |
| Command to verdict, s | 67.8, 60.0, 57.0 | 52.6, 54.8, 53.5 | 70.0, 53.9, 56.4 |

**The third build is not measurably better than the second.** Its [changes of the checker](checker-under-faults.md#shorter-serial-paths) show as 3% of that cost in the medians, which is within the noise.
We had guessed that load processes, which were busy for two thirds of the time, delayed the healthy operations. With 16 they drop fewer arrivals in two runs of three, but cost a tenth more, and the healthy p99 is higher. The slowest healthy
operation of each run spent under 3 ms in the load and 2.8 to 6.0 s in its client. They stay, because the runs at lower rates had them; no run compares the two counts on one VM.

At lower rates `5d211938` ran once each, with a quarter of the faults. All other phases together took 2.8 to 3.5 s.

| Operations per second | Seed | Verdict | Healthy p50; p99, ms | Stall p99, ms | Longest net latency, ms | Idle cores, % |
|---|---|---|---|---|---|---|
| 300,000 | 403 | `pass` | 6.1; 40 | 162 | 2,665 | 37 |
| 400,000 | 401 | `pass` | 7.6; 112 | 224 | 2,470 | 30 |
| 500,000 | 402 | `inconclusive`, only for its healthy p99 | 11.8; 276 | 299 | 3,568 | 22 |

**What stands in the way.**

- The sum is 47 µs per operation, where 40 are available. The service and the load alone take 35, or 28 cores.
- The two busiest shards get 65,000 to 90,000 operations/s. In the seven runs without the high kernel time, the busiest one's main thread was saturated for 9 to 17 s of 33 to 36. Up to 1.3 million operations were pending, so we infer that the backlog of one outage lasts until the next, and causes the refusals.
- The check gets about a quarter of its work done during the load, and then uses 13 to 14 cores, because each window waits for its busiest shard.

A profile of 3 shards at 130,000 operations/s on 6 cores of a busy machine, with 50 failovers, has no large item left. Its shares are of all processes:

| Work | Share, % | Largest parts |
|---|---|---|
| Servers' main threads | 40 | Copies 2.4, clearing of pages 1.6, no function of ours above 1.3 |
| Checker | 25 | Cache misses on the state of pending operations |
| Load | 15 | The lease cache 1.9, LZ4 of the history 0.9 |
| Merge threads | 7 | Merges 2, indexing of tables 1.6 |
| Crash records, the final scan and the replay | 6 | LZ4 2.3 |
| Drives | 3.5 | The kernel 2.2 |

So the agent, the followers and the system calls were left unchanged: no single change there would gain more than about 2%.

## The last runs on separate machines

The questions for 48 four-core servers with 3 billion files: how long does the nightly take with the shorter final scan, how much of ten times the load is served, and which is the highest rate that passes?

These are all the runs, one of each and in this order. The later ones linked to the first one's images. The hosts took 9 to 13% of the servers' cores during the load.

| Build | Campaign, rate and seed | Verdict | Served per s | Refused; timed out | Healthy p50; p99, ms | Stall p50, ms | Spurious elections |
|---|---|---|---:|---|---|---:|---:|
| `28b5638a` | `nightly.toml`, 51 | `pass` after 154 s | 80,000 | 0; 0 | 14; 145 | 195 | 74 |
| `28b5638a` | `nightly-10x.toml` at 240,000/s, 52 | A [false `violation`](bugs/VERDICT-59-handover-during-final-statuses.md) | 237,000 | 0; 0 | 21; 614 | 289 | 66 |
| `28b5638a` | `nightly-10x.toml`, 53 | `inconclusive` after 138 s | 574,000 | 25%; 12,368 | 277; 4,391 | 375 | 45 |
| `8cea658c` | `nightly-10x.toml` at 240,000/s, 54 | `inconclusive` after 111 s | 238,000 | 57,600; 1 | 25; 942 | 301 | 0 |

No rate of `nightly-10x.toml` is known to pass there: the second run would have missed its limits of the latency and the stall. It also checked its history twice, because the clocks' uncertainty had grown.

**The nightly's limit is 81 s, and it missed its 100 s by the bulk load alone.** Everything after that phase took 99 s.

| Phase | Duration, s | Limit, s | Half, 90% and all finished after, s | Servers' cores: computing, kernel, network, disk, stolen, idle, % | Why the last were last |
|---|---:|---:|---|---|---|
| Bulk load | 54.6 | 6.9 | 13.2, 29.5, 51.8 | 21, 7, 0, 5, 3, 63 | The last four waited for their disks for 19 to 27 core-seconds, and the median one for 1. |
| Startup | 2.1 | 0 | | | |
| Load and faults | 89.9 | 68.8 | | 5, 12, 3, 13, 13, 54 | All wait for the schedule. |
| Drain | 2.5 | 0 | | | |
| Final scan | 2.9 | 0.2 | 1.3, 2.0, 2.8 | 28, 6, 1, 15, 10, 40 | The hosts took about half of their cores. |
| Check and the rest | 1.6 | 0 | | | All 680 crashes had been replayed during the faults. |

At ten times the load, the same table is:

| Phase | Duration, s | Limit, s | Half, 90% and all finished after, s | Servers' cores: computing, kernel, network, disk, stolen, idle, % | Why the last were last |
|---|---:|---:|---|---|---|
| Links to the images, and startup | 3.1 | 0 | | | |
| Load and faults | 110.0 | 68.8 | | 12, 12, 2, 14, 9, 51 | Each shard's leaders were saturated for 49 to 90 s. |
| Drain | 8.9 | 0 | | 10, 8, 1, 19, 5, 57 | The backlogs |
| Final scan | 2.9 | 0.2 | 1.4, 1.8, 2.8 | 39, 7, 1, 14, 4, 34 | The hosts took a fifth to a half of their cores. |
| Check | 12.0 | 0 | | 4, 2, 0, 0, 2, 92 | Not examined |

That is no gain over `07f9da71`, which served 594,000/s on other machines. [The profile of a cold leader](cold-reads.md#with-readers-on-three-shards) shows what stands in the way.

**The spurious elections are [handovers for stolen time](leader-health.md#stolen-time),** by a sample of their log lines. The last row has no such rule, and is worse than the second, but its build lacks other changes too.
We tried to exempt leaders with work for less than 60% of a core. By the logged samples that would have removed only 14 of the nightly's 89 handovers, so it was not kept.

## The last runs on one machine

These are all the runs of `28b5638a` on two idle VMs with 32 AMD EPYC cores. A cell lists seeds 401, 402 and 403. None had a `violation` or an `error`.
The mount's runs are in [the lease cache's entry](lease-cache.md#the-last-measurement).

### Against `122832d0`

The builds ran alternately, each the nightly with 10 million files and then one shard's throughput. All six nightlies passed with 400 failovers, and had no timeout, refusal or spurious election.

| | `122832d0` | `28b5638a` | Target |
|---|---|---|---|
| Command to verdict, s | 89.1, 88.3, 88.4 | 83.7, 83.3, 83.6 | |
| Crashes replayed | None | All 648 | |
| Stall p50, ms | 135.9, 134.8, 133.5 | 128.4, 129.1, 129.0 | At most 10% more: met |
| Stall p99, ms | 200, 165, 177 | 158, 169, 193 | |
| Overall p50; p99, ms | 9.2 each; 1,294, 1,294, 1,270 | 3.0 each; 1,212, 1,204, 1,204 | |
| Healthy p50, ms | 7.9, 7.9, 8.0 | 2.7, 2.7, 2.7 | 3: met |
| Healthy p99, ms | 29.6, 29.1, 28.9 | 28.2, 28.7, 28.7 | |
| CPU time, s | 799, 791, 806 | 1,029, 1,019, 1,035 | |
| In servers, s | 468, 461, 469 | 711, 706, 715 | |
| Largest server, MiB | 124, 129, 130 | 173, 179, 183 | |
| Run directory, MiB | 2,359, 2,343, 2,347 | 2,643, 2,627, 2,646 | |
| One shard's sync creates, thousands/s | 205, 196, 196 | 293, 313, 352 | 3.5 times: **missed,** 1.6 |
| One shard's lookups, thousands/s | 748, 642, 650 | 1,381, 1,601, 1,508 | 4 times: **missed,** 2.3 |
| One create at a time, p50, ms | 1.02, 1.12, 1.18 | 1.34, 1.18, 1.15 | |
| One lookup at a time, p50, ms | 0.27, 0.30, 0.31 | 0.38, 0.31, 0.31 | |

The lower latency and the replay come with 29% more CPU time, and the largest server needs 39% more memory.

| Phase of the new build | Duration, s | Limit, s | Cores: computing, kernel, network, idle, % | Why it lasts |
|---|---|---:|---|---|
| Load and faults | 80.8, 80.4, 80.8 | 68.8 | 22, 11, 5, 61 to 62 | All wait for the schedule. A recovery takes 0.12 s on average. |
| Drain | 1.0 each | 0 | 18 to 21, 7 to 8, 2, 69 to 72 | |
| All others | 1.7, 1.7, 1.6 | | | None takes more than 0.4 s. |

With one machine there are no finish times to compare. The slowest operations took 7.1, 4.3 and 4.2 s. Each was a rename that waited for outages for at least 96% of that time.

### Ten times the load

**`nightly-10x.toml` was `inconclusive` in all three runs,** where the target is a `pass` within 100 s.

| Measure | Seeds 401, 402, 403 |
|---|---|
| Command to verdict, s | 185.9, 190.3, 180.2 |
| Completed, thousands/s | 642, 652, 674 |
| Refused or dropped, % | 16.1, 14.9, 12.1 |
| Timeouts | 1,733, 12,129, 2,971 |
| Spurious elections | 0, 0, 2 |
| Stall p50; p99, ms | 406, 344, 366; 977, 892, 915 |
| Overall p50; p99, ms | 684, 395, 383; 13,894, 13,500, 14,090 |
| Healthy p50; p99, ms | 110, 72, 81; 3,801, 3,834, 3,867 |
| CPU time per completed operation, µs | 61, 56, 57 |
| Of that: servers; load; agent; controller with the checker | 27, 24, 25; 13, 12, 13; 5, 4, 4; 16, 15, 15 |
| The cores' wait for the host, s | 17, 43, 22 |

| Phase | Duration, s | Limit, s | Cores: computing, kernel, network, disk, idle, % | Why it lasts |
|---|---|---:|---|---|
| Bulk load and startup | 0.7, 0.7, 0.9 | | | |
| Load and faults | 103.6, 109.7, 103.4 | 68.8 | 73 to 79, 11 to 17, 2, 0 to 1, 5 to 12 | The cores are full, and a recovery takes 0.45 s on average. |
| Drain | 7.6, 6.8, 6.9 | 0 | 64 to 68, 11 to 14, 2, 0, 17 to 23 | The backlogs |
| Final scan | 1.2, 1.2, 1.1 | | 77 to 80, 9, 0, 0, 11 to 14 | |
| Shutdown | 2.0, 1.2, 1.4 | 0 | 36 to 40, 8 to 18, 0, 29 to 36, 8 to 27 | |
| Check | 70.3, 70.2, 66.0 | 0 | 37 to 40, 3, 0, 0, 57 to 59 | The checker had not kept up, and then used only 13 of the cores. |

**What stands in the way.** 32 cores have 40 µs for each of 800,000 operations/s, and these runs used 56 to 61. No shard's main thread was saturated for more than 11 s.
The slowest healthy operations spent 6.8 to 7.7 s in their clients, and 0.2 to 0.4 s in the service.

### One directory

**`hot-directory.toml` was `inconclusive` in all three runs.** Each took 44 s: 40.0 for the load, 1.8 for the drain, 0.5 for the scan and 0.9 to 1.0 for the check.
The hot shard's main thread was saturated for all 40 s, while 60% of the cores idled.

| Measure | Seeds 401, 402, 403 |
|---|---|
| Completed of 520,000 per second, thousands | 275, 281, 287 |
| Refused or dropped, % | 46, 45, 44 |
| Timeouts | 0, 0, 0 |
| Healthy p50; p99, ms | 1,024, 999, 1,040; 5,341, 4,948, 5,210 |
| The other directories' p50; p99, ms | 3.2 each; 4,260, 3,473, 4,047 |
| Longest stall, ms | 250, 229, 195 |

### The other campaigns

| Campaign | Measure | Seeds 401, 402, 403 |
|---|---|---|
| `job-start.toml` | Verdict | **`inconclusive`, `inconclusive`,** `pass` with the last client at 14.2 s |
| | Clients that finished within 15 s | 3,489, 3,406, 4,000 |
| | Stall, ms | 635, 328, 440 |
| | The writer's p50; p99, ms | 18, 13, 27; 1,016, 264, 602 |
| | The cores' wait for the host, with the next campaign, s | 5, 23, 8 |
| `greedy-job.toml` | Verdict | `pass` each |
| | Peak, operations/s | 185,692, 180,762, 180,996 |
| | Results at 3.7 to 3.8 times that rate, % of the peak | 93, 92, 96 |
| | p99 of `interactive`; of `checkpoint`, ms | 19.8, 24.7, 19.5; 26.8, 32.5, 26.1 |
| `site-outage.toml`, 16 loopback agents | Verdict | `pass` each |
| | From power-on until service; until all are healthy, s | 0.59 each; 7.7, 7.6, 7.5 |
| `large-rebuild.toml` | Verdict | **`inconclusive`,** `pass`, `pass` |
| | From power-on until healthy, s | 107.6, 24.1, 28.0 |
| | Refused, %; timeouts; failovers | 21, 0, 0; 18, 0, 0; 1, 0, 0 |
| | `dd` with `conv=fsync` before the run, GB/s | 0.96, 0.97, 0.96 |
| `crash-tests/sqlite.toml` | States per second; all 5,000 passed | 262, 275, 262 |

`job-start.toml` passed three times in 13.1 to 14.6 s at `c2bf33dc`, on another VM. The builds did not run alternately, so it is not known whether the code or the machine is slower.

The disk needs 12.3 s for a replica, so the rebuilds took 8.8, 2.0 and 2.3 times their limit, where the target is 2. [As on two other VMs](table-copy.md), the first run fell behind.
This time `dd` was as fast before that run as before the others, so a slower disk is not shown to be the cause.

These ran once each, with seed 401 unless the row says otherwise.

| Campaign | Verdict | Result |
|---|---|---|
| `nightly.toml` on 8 cores, seed 404 | `pass` after 94 s | Stall p50 168 ms; healthy p50 25 ms and p99 149 ms. The cores idled for 5% of the load. |
| `nightly-10x.toml` at 400,000/s | **`inconclusive`** after 108 s | 0.4% dropped, healthy p50 14 ms and p99 770 ms, net maximum 6.4 s. The load took 87 s with 20% idle and 3% stolen, and the check 14 s. A shortened campaign had passed at this rate. |
| `hot-directory.toml` at 200,000/s | **`inconclusive`** after 43 s | No refusal. The steady p50 was 13.6 ms of an allowed 10, and the other directories' p99 89 ms of 50. |
| `saturation.toml` at 2,000,000/s | **`inconclusive`** after 37 s | 771,000/s completed, with 2% of the cores idle. Servers, load, agent and checker used 23, 15, 3 and 15 µs per completed operation. |
| 200 isolated clients with 2,000 reads/s | `pass` | p50 1.6 ms, of an allowed 2 |
| `rename-storm.toml` | `pass` after 35 s | A lock chain of depth 15 |
| `flush-window.toml` | `pass` after 19 s | 10,000 pending writes |
| `fsync-freeze.toml` | **`inconclusive`** after 77 s | 4,000 parked waiters. Only `max_server_threads` was missed, with 11 threads. `855f503e` has since set that limit to 11. |

**`saturation.toml` completed a third less than at `d97c504b`,** which served 1,176,000/s on another VM. One run does not show whether the code or the machine caused that, and it was not examined.
