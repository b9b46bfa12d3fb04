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
