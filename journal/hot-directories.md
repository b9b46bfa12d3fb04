# Hot directories in a large cluster

With a Zipf exponent of 0.99, the most popular directory gets about 7% of all operations, and shard 0 of 64 gets 8%. At
300,000 operations/s that is 24,000/s, of which 7,400 are mutations and 600 are cross-shard transactions. Release 0.2.0 timed
out at 175,000/s.

The machines were AMD EPYC VMs with a round trip of 2 to 3 ms, an eight-core controller and TLS. Their speed varies by up to a
factor of 2, and each start gave new ones. Every row is one run with seed 1 on 192 servers and 58 load machines, and these
are all the runs.

## Profile of the busiest leader

We expected lock convoys alone. The first run, without faults, showed a core with no idle time:

| Share of the core | Used by |
|---|---|
| 43% | The server. It is flat: the allocator has 5%, `memmove` 4%, and no function of ours 1% |
| 5% | Its agent: the simulated drive and the history |
| 26% | The VM's network tunnels, which depend on packets and not on operations |
| 18% | Taken by the host |

Each second, that leader sent about 12,000 replies, **12,000 notices** and 12,000 refusals, and a quarter of its requests waited
for a lock. Nobody had counted the notices. Watchers choose directories with the same skew as writers, so their number grows
with the square of a directory's popularity.

**Roofline.** A one-core VM leaves the server about half of its core. A local profile after the changes below gave 17 µs per
operation: 20% in the namespace, of which 13% are listings, 15% for sockets and the rest spread thinly. So one core serves at most
about 29,000 operations/s, and a slow one less than the 24,000 that it is offered. It then has no margin to work off an outage.

## Changes

| Change | What it gains by itself | Measured on |
|---|---|---|
| One message for a subscription's notices of an iteration | 12,000 messages/s became 240 or fewer | Histories of shard 0 on VMs |
| Relays combine equal reads | 16,500 reads/s became about 7,000 at the leader | The same |
| The shard of the hottest objects decides a transaction (`transactions.md`) | Timeouts fell from 92 to 0, and the median cross-shard rename in the directory from 2,078 to 253 ms | Simulator: 64 shards, 21,000 operations/s in one directory, 10 ms links, 120 failovers |

The first two reached the VMs together with the admission queue, so their separate effects on the rate are not measured.

About 6,000 of the remaining reads name recently created files, missing names or other directories, and equal no other read. A longer
interval than 25 ms could therefore save at most 1,500 more.

**How to combine.** A read may share only a request that is sent after it has arrived. Joining the request in flight is the obvious
design, and is wrong; it is now the mutant `read-joins-sent-read`, which 20 of 20 seeds of its profile detect. These were rejected on paper:

- One request in flight for each key, with the next round waiting for its answer. A lost answer would block the key, and a lock wait would count twice.
- Sending under the id of a member. The delayed answer to that member's earlier attempt could then answer the others.
- Combining in the leader. It would still decode, record and answer every read.
- Striping the hottest directories. Each listing and getattr of the directory would need all stripes, which are rarely all up in these campaigns.

## Runs at 300,000 operations/s

| Code | Cores of the servers | Faults | Refused | Healthy p50, p99 | Result |
|---|---|---|---|---|---|
| Before | 1 | None, 20 s | 190,597 | 37 ms, 7.0 s | `inconclusive`; 9 timeouts |
| Credits, notices and reads (28f5178) | 1 | None, 20 s | 26,915 | 36 ms, 1.7 s | `pass` |
| The same | 1 | None, 16 s | 108,579 | 38 ms, 2.0 s | `inconclusive`; the busy leader was replaced twice |
| The same | 1 | 154 failovers, 8 shards at a time | 237,141 | 38 ms, 1.7 s | `inconclusive` |
| Also the order of participants, and no handover under overload | 1 | 45 failovers, 2 at a time | 122,568 | 38 ms, 4.3 s | `inconclusive`: 98.7% offered |
| The same | 2 on the 16 machines of shards 0 to 5 | 44 failovers | 0 | 36 ms, 165 ms | `pass` |
| The same | The same | `hot-directories.toml` | | | At most 40,000 operations pending in the samples of 400 s. We stopped the check, which was 273 s behind |

In that last run, the node with the model of shard 0 used 250 CPU-seconds for 285 s of history, on one core that it shared with
a server. The other shards' nodes used 30 to 106 s. That led to the role `check`.
