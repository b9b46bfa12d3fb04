# Fair shares of a leader

## The problem

One client with 8,000 `readdir` calls outstanding took another's `stat` from 0.5 to 60–91 ms. The admission queue was ordered by age, and credits held its
delay at 100 ms for everybody. The leader's main thread also has only about a microsecond for each operation, so a scheduler must cost nothing without a backlog.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the job travels | A message per connection; a field of each request | A field. Datagrams and relays have no connection state, and a mount serves many jobs in one session. An empty tag costs one byte. |
| What a client is | A session; a connection | A connection. Its batches stay whole, a session's order needs no further rule, and a process cannot gain by opening sessions. |
| What is queued | Decoded requests, as before after 50 ms; the received batches | Batches. The old queue cost a box, a B-tree entry and two hash entries for each request. |
| The order | Deficit round robin; start-time fair queuing | The latter, on two levels. In a round robin a light client waits for a whole round of the thousands of busy ones. |
| The cost | Measured time; a table | A table, because a replay has no CPU clock. A page costs 1 to 250 lookups, so its bytes are charged when the reply leaves. |
| Credits | One grant for the leader; one from each request's own delay | The latter. With one grant, the light client's credits would shrink to 1 and its calls would queue in the client instead. |
| The store of limits | A table in each shard; the cluster state | The cluster state. It needs no log entry or checker rule, and added shards get it. A restarted server is unlimited until its agent's next poll. |
| `cluster top` | Permanent counters; sampling on demand | On demand. Without a sampler a request pays one comparison, and no table needs eviction. |

Textbook start-time fair queuing sets the virtual time to the start of the member in service. A stream of new members, such as short connections, then keeps it from ever
reaching a busy one. The virtual time therefore also advances by a departing member's cost, divided by the number of members. Advancing it for every member was rejected on paper:
a lone busy job would fall behind it with each light request, and then go before all of them.

The queue no longer ranks by the age that a client states. A client already sends its oldest calls first, and each connection gets its turn. The simulated overloads
in `sim/tests/overload.rs` pass unchanged. Four simulated shards near saturation (`cpu.slowdown = 14`, 11,500 operations/s, 200 clients in 8 processes, 16 power losses of leaders)
had no timeout or refusal with either queue, for seeds 1 to 3:

| Queue | Healthy p99, ms | p99 of all operations, ms | Maximum, ms |
|---|---|---|---|
| By age (0b00fd29) | 100, 62, 101 | 705, 684, 729 | 1,681, 1,276, 1,659 |
| Fair (301e4fec) | 46, 38, 45 | 746, 721, 729 | 2,004, 1,651, 1,946 |

## What fair queuing alone does not fix

- **The queue must be in the core.** The driver read at most 1,024 frames in an iteration that executes 2,048, so a flood of cheap requests stood in the sockets, where every
  connection has an equal turn. A saturated core now only queues its input, and a driver with a lasting backlog reads up to 8,192 frames.
- **An overload must not be indexed.** Credits hold the queue at 100 ms, so the old threshold of 50 ms for dropping duplicates always applied. Under a flood of `statfs` from 32 clients, its
  hash table was 12% of the leader's profile. The threshold is now 300 ms, which is still below the first retransmission.
- **A mount's jobs share its credits.** A limited job would have held them all. Each job of such a process has 16 credits of its own.
- **A mount knows only its callers' uids.** Commit efdb01e7 read each caller's tag from `/proc/PID/environ`, on a thread of its own because an `execve` holds the lock of that file. It worked, but
  broke the promise that the mount reads only `status` and `uid_map` of other processes (OTHER-30), and was removed.

## Measurements

[Performance](mixed-commit-measurements.md#overload) has the campaign. These runs alternate on three cores of a busy machine, so they show only large differences. One client
keeps 8,000 `readdir` calls outstanding, and another calls `stat`:

| Code | p50 of `stat`, ms | p99, ms |
|---|---|---|
| 0b00fd29 | 69, 37, 35 | 95, 91, 86 |
| 7e7488cc | 2.2, 1.8, 3.1 | 16, 13, 11 |

With 64,000 `statfs` calls of 32 clients against a server on one core, another job's p50 fell from 105 and 114 ms to 3.3 and 3.7 ms, but the flood's rate fell by a third, from 668,000 and 604,000/s.
That was before the change of the index, after which the admission queue is 5% of that profile. The rate was not compared again, and the larger reads were not measured by themselves.

Disk reads and locks still go to the oldest call.
