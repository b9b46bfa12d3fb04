# Overload between shards

`long-rename-storm.toml` had [never passed](flow-control.md#the-rename-storm): after about three minutes its backlog grew without bound.
All machines here are two-core AMD EPYC VMs with a round trip of 2 ms and TLS, whose speed varies by up to a factor of 2.

## Wrong guesses

We suspected a cache that the data outgrows, tombstones in the hot directories, and the write-back of the checker's temporary files.
The server that collapsed used at most 250 MiB, less than its cache may, and its machine had no disk wait. No scan
was prominent in the profile of a saturated leader.

## The cause

A quarter of the cluster reproduces it: 4 shards, 26,000 operations/s and a fault every 15 s, at c1fe9f84 with seed 1. It ended in a
`liveness` violation after 250 s. The leader of shard 1 was then on a slow machine, where the checker also took half a core. Its history shows
a congestion collapse:

| Seconds after its election | Decisions saved per second | Decisions sent | Votes sent | Fetches answered and begins sent |
|---|---|---|---|---|
| 4 | 1,700 | 3,600 | 4,200 | 6,500 |
| 16 | 780 | 4,500 | 4,700 | 9,200 |
| 32 | 22 | 5,000 | 6,700 | 10,200 |

1. **Admission outran completion.** An iteration admitted 256 requests, or 2,048 with I/O threads, but resumed 128 tasks. A rename
   resumes three times. The excess waited in a queue that the credits do not measure.
2. **Nothing limited what other leaders sent,** and their messages precede client requests. About 330,000 were queued when that leader stepped down.
3. **Each unanswered message was repeated** after 200 ms, so the load grew with the queue.
4. The round trip to its own followers reached 20 s, while their memory doubled. Our reading is that the other leaders took detours through
   them, which put the acknowledgements behind the same queue.

So any leader that exceeded its capacity for a few seconds stayed there. The checker's first spill, at 180 s, doubles its CPU time, which
probably explains the three minutes.

## Changes

| Change | Addresses |
|---|---|
| Each transaction message lets one more task resume | 1 |
| A window of unanswered fetches to each shard | 2 and 4 |
| Retransmissions back off with the number of overdue messages | 3 |
| The checker of an agent has the lowest priority; not measured alone | The trigger |

A window on whole transactions was rejected on paper: lock waits and the outage of a third shard would fill it.

**A burst, in the simulator.** 4 shards with `cpu.slowdown = 3`, 11,000 operations/s and 34,000 for 4 s; seed 1. The window never fills
here, because all shards are equally busy.

| Build | Timeouts | p99, s | Slowest, s | Recovery |
|---|---|---|---|---|
| c1fe9f84 | 1 | 8.5 | 20 | Not in 18 s |
| Resumption | 0 | 4.7 | 12.3 | Not in 18 s |
| Also a backoff of 0.25 ms per message | 0 | 4.3 | 14.1 | Not in 18 s |
| **Also a backoff of 1 ms** | 0 | 3.9 | 9.8 | 11.7 s |

With 9,000 operations/s and seeds 1 to 3, c1fe9f84 has 0, 338 and 403 timeouts and recovers once, in 14.2 s. The final code has none,
and recovers in 12.9, 9.9 and 9.2 s. With `cpu.slowdown = 10`, where an iteration takes longer than the protocol's timers allow for,
491 timeouts became 3, and neither recovers in 20 s.

**One slow shard, on processes.** 4 shards and 24,000 operations/s for 27 s. The servers of shard 1 share one core, for 10 s with four busy
loops. One run each, on a machine with a load average near 80, so the rows compare only roughly.

| Build | Timeouts | p99, s | Pending at the end |
|---|---|---|---|
| c1fe9f84, twice | 54; 0 | 9.6; 5.0 | 25,900; 390 |
| Resumption alone | 139 | 13.0 | 41,700 |
| With the window | 0 | 5.2 | 1,200 |
| With the backoff | 0 | 2.7 | 1,300 |
| **With both** | 0 | 2.3 | 820 |

## The full campaign

48 servers, 12 load machines and a four-core controller. The checker ran beside the servers. These are all the runs.

| Code | Seed | Verdict | Timeouts, refusals | p99; slowest | Spurious elections |
|---|---|---|---|---|---|
| bf1f00fe with the changes above, and reads scaled by their queue only | 1 | **Pass** in 607 s; 45.0 million operations, 178 failovers, chain depth 7 | 0, 0 | 3.0 s; 8.0 s | 93 |
| The changes of 985e1163, for 200 s on the same machines | 1 | `inconclusive` only for its 58 failovers | 0, 499 | 2.9 s; 9.6 s | 0 |
| fbe2fdf8, on other machines with a round trip of 3 ms | 1 | **Pass** in 607 s; 44.9 million operations, 178 failovers, chain depth 7 | 0, 145,073 | 4.4 s; 12.5 s | 1 |

At most 53,000 operations were pending in the first run, and 78,000 in the last. Its refusals are 0.3% of the load, where the campaign
allows 1%; we did not trace them. [leader-health.md](leader-health.md#scrubs) explains the elections.

## Not solved

- Transactions that wait for the window count as waiters of their origin, whose credits shrink only at 32,768 of them. If another
  shard stays overloaded, they can therefore time out instead of being refused.
- The fault scheduler expects the higher of two shards to decide. That holds for 73% of the burst's transactions, and parallel
  prepares do not change it, so its faults still meet such transactions.
