# Campaigns on separate machines

The machines were AMD EPYC VMs with a round trip of about 2 ms. Their traffic passes through user-space tunnels on their
own cores, which cost more CPU than our processes did, and their speed varies by up to a factor of 2. All connections
used TLS, and every run used seed 1. These are all the runs that started a load.

## The nightly

| Files | Cores per server; load machines | Code | Result |
|---|---|---|---|
| 100 million | 2; 16 | `641d9ad` | A **false** `durability` violation within 1 s |
| 100 million | 2; 16 | with the clock fix | `liveness` violation after 75 failovers, with 580,000 operations pending |
| 100 million | 4; 48 | the same | `liveness` violation after 297 failovers, on shard 0; up to 180,000 pending |
| 3 billion | 4; 48 | `4d70e46` | 3,407 violations; stopped in the scan |
| 10 million | 4; 48, beside that scan | `ec8437d` | No violation in 126 failovers, 20,000 to 105,000 pending; stopped |
| 3 billion | 4; 48 | `ec8437d` | 633 violations; stopped in the scan |
| 3 billion, `connections = "shared"` | 4; 48 | `ec8437d` | Pass; about 20,000 pending |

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

**What remains is the cost of connections.** Each failover makes 4,000 clients open a TLS connection to the new leader:
1.2 s of its one thread at 0.3 ms each, and a shard fails over every 4 s. Shard 0 also has the largest share of the
load, with cold reads. No listen queue overflowed. Sharing connections removes the handshakes and batches messages, and
nothing else differs between the last two runs. Not tried: handshakes on another thread, and clients that connect to
followers ahead of a failover.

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

No failed run broke a safety promise, and none reached its final scan. One load machine was sampled at
125,000/s: it had no idle time, 34% of its core was stolen by its host, the tunnel took 45% and the load process 10%. The
likely cause is that a load process spreads the same rate over four times as many connections, so fewer requests share
a packet. Since 250 machines were not clean, 1,000 were not tried. The next steps are to batch by machine instead of by
shard, and to check on the agents: all history passes through the controller, whose merge is one thread.
