# Campaigns on separate machines

The machines were AMD EPYC VMs with a round trip of about 2 ms. Their traffic passes through user-space tunnels on their
own cores, which cost more CPU than our processes did, and their speed varies by up to a factor of 2. All connections
used TLS, and the seed was 1 unless stated. These are all the runs that started a load.

## The nightly

| Files | Cores per server; load machines | Code | Result |
|---|---|---|---|
| 100 million | 2; 16 | `641d9ad` | A **false** `durability` violation within 1 s |
| 100 million | 2; 16 | with the clock fix | `liveness` violation after 75 failovers, with 580,000 operations pending |
| 100 million | 4; 48 | the same | `liveness` violation after 297 failovers, on shard 0; up to 180,000 pending |
| 3 billion | 4; 48 | `4d70e46` | 3,407 violations; stopped in the scan |
| 10 million | 4; 48, beside that scan | `ec8437d` | No violation in 126 failovers, 20,000 to 105,000 pending; stopped |
| 3 billion | 4; 48 | `ec8437d` | 633 violations; stopped in the scan |
| 3 billion, `connections = "shared"` | 4; 48 | `ec8437d` | Pass in 618 s; about 20,000 pending; healthy p50 9.9 ms |
| 100 million, 130 failovers | 4; 48 | `b49c20e` with handshake threads and announcements | Pass; 13,000 to 46,000 pending; slowest operation 9.7 s |
| 3 billion | 4; 48 | `ca5c9d4` | Pass in 1,061 s; 15,000 to 53,000 pending before the last fault; slowest operation 16.2 s |

The two stopped 3-billion-file runs left no report, so the rules of their violations are not confirmed. In both, checking
lagged the load by the 20 s deadline, as it did in the runs whose reports show only `unexplained-timeout`.

**The false verdict.** The controller converted each downloaded chunk with its latest clock offset. When the offset moved
between a chunk of a disk's stream and one of its server's, an acknowledgement preceded its own flush by a fraction of a
millisecond. Agents on loopback never showed it, because their offset does not move. The conversion is now one
increasing function per agent, final for all times that have been converted.

**Starving readers.** The third run's status dump had hundreds of `getattr` and `readdir` calls waiting on the most
popular directory. With six shards down at any time, some prepare there is always overdue, so the readers yielded again
and again. They now yield a second time only after 5 s. That was not the whole cause: in the fourth run, plain lookups
on shard 0 had a median of 3.2 s, against 0.6 s elsewhere.

**The cost of connections.** Each failover makes 4,000 clients open a TLS connection to the new leader:
1.2 s of its one thread at 0.3 ms each, and a shard fails over every 4 s. Shard 0 also has the largest share of the
load, with cold reads. No listen queue overflowed. Sharing connections removes the handshakes and batches messages, and
nothing else differs between the sixth run and the seventh.

Two threads per listener now accept and authenticate TLS connections. In 3 s samples around an election they used 23 to
44% of a core, beside 13 to 52% for the event loop. They reached the machines together with the announcements below, so
the gain of each alone is not measured. Session resumption and connecting to followers in advance were not tried.

Serial cold reads were a wrong guess. With 3 billion files a server averaged 22 device reads per second, and its drive
thread 1% of a core, because an 11 GB image fits in the page cache. A later run on 2 shards with a dropped
page cache was inconclusive (journal/release-measurements.md). It had no warm control, and one of its two shards was nearly always
faulted, so it does not show that the reads were the cause.

The last run is slower than the seventh because of one machine, which lost 1.7 of its 4 cores to its host. The verdict
waits for the slowest replica's scan, in which the server and the agent each used about two thirds of a core.

The runs also showed that the resource check demanded room for all disks on the controller, and that Ctrl-C waited for
the final scan. Both are fixed.

## Scaling out

`campaigns/scale-out.toml`, scaled to the number of shards, on one-core machines and an eight-core controller.

| Machines | Shards | Rate | Result |
|---|---|---|---|
| 48 + 15 | 16 | 62,500/s | Pass |
| 192 + 58 | 64 | 250,000/s | `liveness` violation (timeouts); 81% of the load offered; 100 failovers |
| 192 + 58 | 64 | 125,000/s | `liveness` violation (timeouts); 100 failovers |
| 144 + 76, the fastest of the 250 | 48 | 187,500/s | `liveness` violation (timeouts); 86% offered; so a few slow machines are not the cause |

No failed run broke a safety promise. A machine saturates at 4,000 to 9,000 packets per second, sent and received
together, with our process at 15 to 23% of its core. There were three causes, each hidden by the one before.

**1. Polling for leaders.** After 30 ms without a result, each client process probed three replicas every 4 ms, and each
other shard did so every 20 ms. So congestion caused more packets. A probe now subscribes to the replica's election.
These are the messages that servers sent on one machine, with 58 agents, 64 shards, 25 failovers and 140,000 operations.
The runs alternated; the clients' probes come on top.

| | Hints and queries | Replies | Consensus | Votes, decisions and retirement |
|---|---|---|---|---|
| Polling | 174,000 and 239,000 | 167,000 | 390,000 | 10,900 |
| Announcements (`e03fd57`) | 57,000 and 60,000 | 165,000 | 398,000 | 10,800 |

The simulator's median stall was 260 ms before and 258 ms after. A lost announcement now costs up to 250 ms.

**2. One packet per message.** A connection carries 67 requests per second at 64 shards, and 17 at 256. At a quarter of
the full rate, a load machine handled 3.2 packets per operation, so the full rate would need over 10,000 per second. No
faster code changes that; only a delay or a relay does. `[linger]` (`9c454d8`) is the delay, and took a load machine to
0.6 packets per operation. It is off by default, since it multiplied the median latency by ten. Rejected on paper:
Nagle's algorithm, which batches only once a queue has formed, and that queue also delays heartbeats; and relays, which
add a hop and a failure mode.

| Machines | Linger, ms | Rate | Healthy p50 | Result, all with announcements and 100 failovers |
|---|---|---|---|---|
| 192 + 58 | none | 250,000/s | 228 ms | 943,000 timeouts; 71% offered |
| 192 + 58 | none | 125,000/s | 45 ms | 85,000 timeouts |
| 192 + 58 | none | 62,500/s | 10 ms | Pass |
| 192 + 58 | 80, 25, 6 | 250,000/s | | Violations, stopped without a report; one machine had lost most of its links |
| 192 + 57 | 80, 25, 6 | 250,000/s | 115 ms | About 400 timeouts |
| 192 + 57 | 160, 35, 10 | 250,000/s | 164 ms | 9,283 timeouts |
| 192 + 57 | 160, 35, 10 | 203,000/s | 160 ms | About 100 timeouts |
| 192 + 56, without the slowest | 160, 35, 10 | 250,000/s | 165 ms | About 5,300 timeouts |

**3. Retry storms.** A longer linger, a lower rate and faster machines were wrong guesses. The histories showed single
leaders that sent 25,000 refusals and 1,200 replies per second for 20 s, and then 8,000 replies per second as soon as
arrivals stopped. Each of 57 processes kept 512 operations pending and retried them every second.

This reproduces on one machine: one shard, 57 load agents, three power losses, and all servers on one core beside four
busy loops. One run each:

| Code | 6,000/s | 8,000/s | 10,000/s |
|---|---|---|---|
| Before | Timeouts; 515,000 refusals | Timeouts; 564,000 | |
| Input delay measured from the last drained read (`18e185e`), with other commits | Pass; 38,000 | Load not sustained; 488,000 | Timeouts; 691,000 |
| Also one retry per result (`ca5c9d4`) | Pass; 21,000 | Pass; 51,000 | Load not sustained; 186,000 |

The machines then passed, with `ca5c9d4`. These were new VMs, so their speed is not controlled, and the gains of the two
fixes are separated only above. The 64-shard passes had seeds 1, 2 and 3, no refused operation, and a slowest
operation of 9.2 to 11.4 s. A shorter linger, or none, was not tried again.

**The next step.** At 256 shards a leader has 232 client connections, so the same packet rate needs a `request_ms` near
255, then its maximum, and latency then approaches the 400 ms retransmission timeout. Messages between shards are too
sparse for any linger. Eight shards with 231 load machines and a linger of 255, 35 and 15 ms passed at the full rate per
shard, with a healthy p50 of 221 ms. That tests a leader's client connections at that size, but not its 255 peers.

## 1,000 machines: the first attempt

The unchanged `campaigns/scale-out.toml` at 7c66f95, seed 1, on 768 + 231 one-core machines and an eight-core controller,
with a linger of 255, 35 and 15 ms. No attempt reached a verdict.

| Controller | Result |
|---|---|
| Unchanged, twice | The servers started within seconds, but the load had not after 190 s and 90 s. The first ignored Ctrl-C for 20 s. |
| Status polls every 100 and 500 ms instead of 10 and 100; history downloads every 1 s instead of 100 ms; start polls every 200 ms instead of 5 | The load started after 25 s. It ran for 41 s: 38.6 million operations offered and 399 failovers at the last progress line, with 12.7 million operations pending. The cluster did not become idle, and we stopped the check after 30 s, at 19 GB of memory. |

Three things limited that attempt:

1. **The controller polled at fixed intervals.** Before the load every replica reports every 10 ms, which made about
   160,000 TCP segments per second in each direction and saturated the one core of its tunnel. A sampled server was 93%
   idle. The intervals now grow with the number of agents.
2. **The backlog.** Its cause is not established, because the history was not kept. 1.9 million operations were pending
   after 3 s, before most faults. Above 256 machines this network sets up each link on first use, which can take
   seconds, and at the end five servers had lost links to many peers. So the run does not separate the service from its network.
3. **The checker** had finished only 0.5 million operations when the load ended, with no violation. Re-execution runs on
   the controller, and cannot pass a pending operation.

## Timers that ignored the linger

The network was not the only cause of that backlog. A linger of 255 ms exceeds the client's 250 ms probe interval, so
each client process probed all three replicas of every shard all the time. Every transaction likewise outlasted a
leader's 40 ms probe delay. The test with eight shards had missed it, because its load machines had eight shards to probe,
not 256. Probes and retransmissions now wait for the linger too (`2326065`). That commit allowed a linger of
a second, but a review measured a fault-free latency of 3.05 s at 1,000, 1,000 and 20 ms, above the checker's bound on
service time. `request_ms` now ends at 500.

TCP segments per second on each connection of a load process, counting those to followers with their leader's. One run
each on loopback, with 16 shards at the 17 requests/s per connection that 1,000 machines have:

| Code | Linger, ms | Segments | Latency p50 |
|---|---|---|---|
| Before | 255, 35, 15 | 26 | 201 ms |
| After | 255, 35, 15 | 13 | 208 ms |
| After | 255, 100, 15 | 13 | 270 ms |
| After | 500, 100, 15 | 8 | 387 ms |

The same commit makes a leader without a hint try only the preferred replica of a shard. Before, it tried all three, and
so connected to the whole cluster right after its election. That change was measured only together with the timers and
the slower polling. With 256 shards on one 32-core machine, 34,600 operations/s and no faults, one run each:

| Code | Connections opened | Latency p50 | Result |
|---|---|---|---|
| Before | 126,000 | 4.1 s | `inconclusive`; 631 spurious elections |
| After | 23,000 | 211 ms | Pass |

The same review found a liveness bug in that change, which 1,500 simulated seeds had missed. With three or more
participants the deciding shard may never hear from an early one. If that one's preferred replica was down, its decision
came 2 s late, and a `Retired` never. A repeated vote now makes the deciding shard probe every participant; both cases are
in `scenarios/cross-shard/`. The runs below predate that fix.

On 192 + 67 machines, 64 shards then passed at the full rate with lingers of 160, 35 and 15 ms, and of 40, 10 and 4 ms. In
the first, a sampled load machine was 70% idle. These were new VMs, so their speed is not controlled.

## 1,000 machines: the second attempt

At `2326065`, again with an eight-core controller. These are all the runs. Each left out most of the machines that the network had
reported as having dead links until then. To keep the setup of links out of the load, 772 machines sent each other a
datagram every 20 s. That was probably a mistake: with 771 idle links a machine was already 23% busy, and with few, 2%.

| Machines | Shards | Seed | Rate | Linger, ms | Result |
|---|---|---|---|---|---|
| 768 + 230 | 256 | 1 | 1,000,000/s | 400, 35, 15 | `error` before the load; three machines had lost hundreds of links |
| 768 + 228 | 256 | 1 | 1,000,000/s | 500, 35, 15 | Stopped after 399 failovers, with 10 million of 44 million operations pending and no violation yet. A dozen servers had stopped answering on some links. |
| 768 + 216 | 256 | 1 | 250,000/s | 800, 35, 20 | `liveness` violation; 400 failovers; 5,750,179 of 5,750,207 operations checked |
| 768 + 211 | 256 | 2 | 250,000/s | 800, 35, 20 | The same; 400 failovers; 5,840,609 of 5,840,654 |
| 750 + 226 | 250 | 3 | 244,000/s | 800, 35, 20 | The same; 390 failovers; 5,922,099 of 5,922,187 |

The last three had no backlog: 155,000 to 183,000 operations were pending throughout, which is the rate times the linger. Their
healthy p50 was 570 to 580 ms and their stall p50 1.2 s. The only broken rule was `unexplained-timeout`, and a run with a
violation ends without the final scan.

In each, the network reported new links as dead, among machines that were otherwise up. That is the likely cause, but it
is not shown: neither the histories nor the placements were kept. In the second, shard 49 held two prepares for over 30 s,
both to be decided by shard 250. A dead link would do that, and so might the bug above together with one.

What probably limits this size, in order:

1. **Dead links.** Every load machine needs a link to every leader, and every leader to every other. A leader that reaches
   its followers stays in office, so an operation that needs one dead link times out. Of roughly 90,000 such links a few
   always failed. Forwarding through a follower would survive that; it is not built.
2. **Packets between shards.** At the full rate a leader starts about 100 transactions/s, each with other shards, so no linger
   batches them. By estimate they take 2,400 packets/s beside 1,900 for its clients, and the slowest machines saturated.
3. **The checker** follows about 0.5 million operations/s on eight cores, and holds everything after the oldest pending
   operation in memory: 3 to 4 GB at a quarter of the rate, and 11 GB when the full-rate run was stopped.

## With relays

`campaigns/scale-out.toml` with default settings, on one-core machines and an eight-core controller. No machine was left
out, and these are all the runs.

### 192 + 58 machines, 64 shards

| Code | Seed | Rate; Zipf exponent | Healthy p50 | Slowest | Result |
|---|---|---|---|---|---|
| `a352690` | 1 | 250,000/s; 0.5 | 49 ms | 16.1 s | Pass in 52 s; 9 spurious elections |
| `a352690` | 2 | The same | 50 ms | 20 s | `inconclusive`: 9 timeouts and 9,017 refusals; 6 spurious elections |
| `b58490e` | 1 | The same | 39.9 ms | 7.4 s | Pass in 38 s; 2 handovers of slow leaders |
| `b58490e` | 2 | The same | 40.2 ms | 6.8 s | Pass in 37 s |
| `b58490e` | 1 | 100,000/s; 0.99 | 33 ms | 12.7 s | Pass |
| `b58490e` | 1 | 150,000/s; 0.99 | 37 ms | 18.1 s | Pass |
| `b58490e` | 1 | 175,000/s; 0.99 | 39 ms | 20 s | `inconclusive`: 63 timeouts; nearly all slow operations were on shard 0 |
| `b58490e` | 1 | 200,000/s; 0.99 | 40 ms | 20 s | `inconclusive`: 352 timeouts; the same |

The first two runs used other machines. Their elections were false handovers (`relays.md`); the history of the failed one
was not examined. In the next two, about two thirds of the operations above 3 s were on shard 38, in all directories. One
of its machines had no idle time and lost 29% of its core to its host. Elected while it was a relay, it sent about 1,500
replies and up to 9,000 refusals per second, until the next fault moved the leadership.

### 768 + 231 machines, 256 shards, 1,000,000 operations/s

| Code | Seed | Result |
|---|---|---|
| `f52b7d0` | 1 | Collapsed, with 12 million operations pending. We interrupted it, and the controller died at 32 GB. It had counted 140 violations, whose rules are unknown; timeouts are the likely ones. |
| Searches open no links while the relay answers, a lower packet rate, larger reads, and relays drop overdue requests | 1 | No backlog in 44 million operations, but `error`: an agent that was alive was silent for 32 s during the final download. |
| Also compressed downloads, 64 at a time | 1 | **Pass** in 112 s; 20.1 million operations checked; 37 spurious elections |
| The same | 2 | **Pass** in 107 s; 19.6 million; 26 spurious elections |

**The collapse.** In the history of 16 load processes, the median was 61 ms in the first 2 s, 183 ms after 4 s and 4 s after
8 s. A sampled server had 617 connections, 16 MB of unread input and no idle time. Our reading: once round trips passed
200 ms, every sender searched for every destination, and each new link made the round trips longer. The pacer wrote any link
after 40 ms, which on 600 links is no limit. The network also reported many dead links of three machines. The four changes
went in together, so their separate gains are unknown. Afterwards the same server had 219 connections and no unread input.

**The download.** The uncompressed history reached the controller more slowly than it grew, and at the end all agents sent
at once. With the last change the faults also took 20 s instead of 44.

**What still misses its target.**

- The healthy p50 is 156 and 161 ms, against 100. In the second run it was 83 ms before the faults and about 170 ms during
  them. The likely cause is that a link with one ping takes the same turn as a link with 50 requests. Turns in proportion
  to the traffic were not tried. The packet budget gives an estimated floor. A message waits for half a round of its sender's
  links: 20 ms at a client (16 links, 400 writes/s), 23 ms in each direction at a relay (46 links, 1,000 writes/s) and 17 ms at a
  leader (33 links). That is 83 ms.
- A server still accumulates about 200 connections, against 64. Idle ones are never closed.
- The verdict comes about 85 and 78 s after the load, against 60: 32 to 37 s for the scan and the download, and 44 s for
  the check, which had finished only 13% of the operations during the load.
- The controller peaks at 10 GB, against 4.
