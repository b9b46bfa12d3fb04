# Convoys after failovers

No shard of the nightly is down for more than 2 s, but its slowest operation took 6 to 9 s, and 16 to 20 s on separate
machines. Following each slow operation's lock waits through the history showed three causes. Their fixes help most on a
slow network. **On loopback the slowest operation still takes 6.5 s, against a target of 3 s.**

The *short nightly* has fault counts 40, 8, 8, 8, 5, 2 and 1; in the simulator it has 1 million files. A maximum is a
noisy measure: builds that differ only in a constant gave 2.8 to 6.5 s.

## The floor

A whole-shard outage lasts 1.1 s, and about two shards are down at any time. An operation that needs three shards in turn
can meet three outages. Renames that never waited for a lock took 2.5 to 5.6 s. So this schedule does not allow 3 s unless
a transaction visits its shards in parallel.

## 1. The backlog followed the answers

A client process resumed one session per answer, or after 20 ms without one, starting from the lowest client id. That is up
to 100 round trips or 2 s. The next failover restarted it from the lowest id, so high ids waited through several outages:
on an overloaded machine, lookups that met no lock took 7.5 s. Sessions now resume round-robin, on a timer.

Two shards, 4,000 clients, 10,000 operations/s, links of 2 ms (p99 6 ms), 29 failovers; simulator, seed 1:

| Sessions resume | p99, s | Maximum, s |
|---|---|---|
| With each answer | 1.73 | 3.59 |
| In steps of 3 ms, and with any new request of theirs | 1.19 | 1.59 |

On processes, that second variant had a healthy p99 of 32 to 50 ms in the short nightly, against 16 to 20 ms at 4fa8b89.
**Steps of 5 ms, without the rule for new requests,** have 15 to 45 ms, and 17 to 22 ms with the final batch interval. They
cost 0.16 s of the p99 of all operations in the simulator. The two-shard case was not measured again with them.

## 2. A queued transaction took its locks although its next shard was down

A new transaction has just fetched from its participants, so it rarely meets an outage while it holds locks. One that
leaves a queue knows nothing about them. The queue of the most popular name stopped at nearly every outage in the cluster,
five in a row in one trace. A call older than 50 ms now needs a recent message from each later participant before it
prepares, and pings the silent ones. If a ping is overdue, the call leaves the lock queues.

Inferring an outage from overdue votes needs no new message, but was rejected on paper: a vote also waits for locks, and
a new leader has sent none.

## 3. Readers yielded again after each failover

A reader of a popular directory lets transactions overtake it once, and a new leader forgot that it had. Slowest operation
of the simulated short nightly, in seconds, all with a timer for the backlog:

| Pings | Who keeps a queue position behind an overdue holder | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| No | Whoever has yielded before | 4.5 | | |
| No | Also every one-step call | 5.5 | | |
| No | Everybody | 4.8 | | |
| Yes, first version | Whoever has yielded before | 3.5 | | |
| Yes | The same | 5.6 | 6.5 | 3.0 |
| Yes, with backlog steps of 5 ms from here on | The same | 6.5 | 4.5 | 2.8 |
| Yes | Also every one-step call | 4.2 | 4.6 | 3.8 |
| **Yes** | **Also one-step calls older than 500 ms** | 4.3 | 4.5 | 3.2 |

Before all three changes seed 1 gave 5.1 s. The healthy p99 was 10 ms in every row. The guess that yielding alone caused
the tail was wrong: without pings, keeping positions put every transaction of the directory behind its most popular name.
The ranges overlap, so the firm evidence for changes 2 and 3 is that `scenarios/locks/waiter-for-failed-shard` and
`old-reader` time out without them.

## Later

On 8 saturated cores the slowest operation of the full nightly then took 12 to 17 s. The timer of change 1 failed on leaders with
a cold cache, and failovers kept aborting renames. [cold-failover.md](cold-failover.md) has both causes and their fixes.
