# Relays

One dead link failed its operations indefinitely, and a mesh of 256 shards needs 90,000 links. `docs/spec/routing.md`
describes the result, and `real-machines.md` has the runs on separate machines.

## Design

| Question | Choice | Rejected, on paper |
|---|---|---|
| Where | A layer below the replica and the sessions. A relayed client is a connection, and a new path a reconnection. | Routes in the leader's router and in the sessions: the same policy twice. |
| Who routes | The source, which tests whole paths with pings. | Hop by hop: relays would need state, and could form loops. |
| Detection | An unanswered leader query, which senders already send when they miss an answer. | Heartbeats on every link: quadratic traffic. |
| Envelope | The inner message is opaque bytes. | A recursive type, which lets a client exhaust the decoder's stack. |
| Aggregation | Links take turns at a fixed packet rate, so nothing waits under light load. | A delay derived from the cluster's size, which an idle cluster would pay too. |
| Controller | Direct links, with compressed downloads from 64 agents at a time. | A tree of agents: an agent ends its deployment with its connection, so one lost proxy would take 30 machines along. A hop would also widen the clock bounds. |

`campaigns/dead-links.toml` passes in the simulator with 16 client processes (seed 1): 1.6 million operations, the slowest
in 464 ms. Its three runs on processes, with development builds on a shared 32-core host, were all `inconclusive`. At load averages
of 49 and 64 to 112 they had 6,727 and 109,142 timeouts. At 35 to 58 there was none, but the slowest operation took 2.8 s.
The healthy p50 was 49 to 73 ms, so these runs do not separate the links from the host.

With 36 shards in the simulator, one dead link of a relay costs under 1 s. If the same link is dead on all six relays of a
group, it costs 2 to 4 s. We had guessed 1.5 s, and the first version of that scenario found no path at all, because every
backup was such a relay.

## The rehearsal

`campaigns/scale-rehearsal.toml`, seed 1, one run each. A slow machine handles 4,000 packets/s. "Busy" is the 85th
percentile of the servers' packet rates before the faults, and "links" counts those used by then.

| Shards | Code | Links | Busy | Result |
|---|---|---|---|---|
| 64 | A mesh without pacing | 27,000 | 10,600 | 97 machines with a backlog of up to 2.5 s; stopped. This reproduces the earlier failures. |
| 64 | Groups and pacing | | | Pass; healthy p50 36 ms, p99 1,147 ms |
| 256 | The same | 121,000 | 5,000 | A message storm ended the run. |
| 256 | Searches stay on the group's relays | 48,000 | 5,000 | Slow relays fell behind before any fault; stopped. |
| 256 | Also, clients write less often than servers, and spread evenly | 48,000 | 3,800 | Pass; p50 65 ms, p99 717 ms; 8 spurious elections |
| 64 | The same | 4,600 | 3,700 | Pass; p50 35 ms, p99 137 ms |
| 256 | Also, traffic returns only to a prompt relay, and a handover needs a confirmed path | | | Pass; p50 63 ms, p99 401 ms; no spurious election |
| 256 | With the changes that passed on 1,000 machines | | | Pass; p50 97 ms, p99 537 ms; 5 spurious elections |

The rehearsal was too kind. Nearly the version before the last collapsed on real machines, where a new link also costs a TLS
handshake and a tunnel, and a message costs CPU time. The simulator charges only for packets.

## A leader that reaches nobody

Under `drop reply`, the leader hands over after 2.8 s, and with its transaction messages dropped after 2.7 to 3.8 s. The rule for
peers was wrong twice. First, any peer whose count stood still caused a handover, which a slow path does too: 15 spurious
elections in two runs on 250 machines. Then a query had to confirm the path, but a confirmation from before a relay's
failure still counted. Now the confirmation must follow the first losses, and no other peer may have reported progress.

We guessed that this explained the 36 false handovers of the first pass on 1,000 machines. It does not: the rehearsal
went only from 5 to 4. Their cause is not shown. The log does not say which of the two rules fired, and the rule for
replies has not been examined.

## Replacing a relay

With 36 shards, two dead followers blocked renames between two healthy shards for as long as they were down. A leader that
only answers searched for one round, which always tried the same backup. Each destination also searched separately, and the
dead relay stayed the preferred one.

A sender now monitors the relay of each group, and replaces it for all destinations at once. It counts silence and not
latency, because searches under congestion had caused the collapse on 1,000 machines. On processes, the first such rename takes 1.7 s
and the next one under 0.1 s (one run). The scenario with the same link dead on all six relays meets its original 1.5 s again.

Constant pings from every leader to its relays would find a failure sooner. They were rejected on paper: at 256 shards the
answers would take about a tenth of a relay's writes. Search timeouts now follow the longest recent round trip; the gain of
that change alone was not measured.

## Searches that restarted each other

In `flushline sim --randomize --seed 1020` at `762fff78`, two servers pinged each other on every candidate path once per round trip.
A search on the destination's behalf must start no other search. But its pings had `is_search` set if the server had sent a query in the
last 500 ms, even if an answer had arrived since. When both servers had such a query, each pong ended a search and the next ping started one.

Such a search now forgets the earlier query. Counting each hop in the whole cluster, the trace of that seed has 968 pings instead of
61,968, and 624 instead of 36,631 in its busiest second.
