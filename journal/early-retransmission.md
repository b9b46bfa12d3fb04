# Early copies, and the backlog of an outage

## Lost messages

A client repeated a request after 400 ms at the earliest, so any loss above 1% set the p99. A leader answers in any order, and a request can wait
for a flush, a lock or another shard. A late answer therefore proves nothing, and a short timeout alone would multiply the load of a slow leader.

A request now gets a copy after 1, 3, 7 and 15 timeouts, within the limits that [limits.md](../docs/spec/limits.md#flow-control) states. The regular
retransmission is unchanged, so correctness depends on no copy. Requests of one class expire in order, so a queue replaces their timers.

The simulator ran one shard with 200 clients, 5,000 operations/s and 5% loss on all links of the leader, which did not hand over. A leader now does, so the last row has the loss on all three replicas. The second
campaign is that of `a_burst_of_cross_shard_renames_causes_no_timeout`, which loses nothing and overloads four shards.

| Variant | Loss: p99 and slowest of seeds 1 to 4 | Overload: mean refusals |
|---|---|---|
| No copies | 602 to 606 ms; 5.5 to 7.8 s | 35,000 (12 seeds) |
| Copies while the leader's grant is positive; reads and mutations have their own timeouts | 25 to 27 ms; 0.27 to 0.59 s | 37,900 (8 seeds) |
| **Copies only while the leader's queue is below 5 ms; transactions have a third timeout** | 24 to 26 ms; 0.15 to 0.60 s | 34,500 (12 seeds) |

The first variant copied transactions that waited for locks, because an overloaded leader's grant is positive half of the time. We did not separate the
two corrections. A loss during an overload still costs 400 ms.

The mutant `early-copy-ends-retransmission` lets the copies replace the regular retransmission. 5 of the first 100 seeds of `simulation.toml` detect it.

## The backlog

After a failover, the requests of the outage may use only a window of the credits, so that new requests pass them. That window doubled every 400 ms whatever the
leader did. With 2 shards, 100,000 operations/s and five faults on a busy machine, the slowest operation waited 2.9 s in its client, although its leader was saturated
for only 0.9 s of the run. The window now also follows the leader's grants, and doubles in each round trip until requests wait there for 11 ms.
The growth with time remains as its minimum. That delay later proved [too short for a leader with large batches](client-state.md#the-pace-of-a-backlog).

The simulator ran that campaign with seed 1 and without CPU costs, with this growth switched off and on. The p99 net of outages fell from 717 to 227 ms, and the
healthy p99 stayed at 18 ms. Its gain on real processes was not separated from the noise of a busy machine.
