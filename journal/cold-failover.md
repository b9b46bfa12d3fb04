# A new leader with a cold cache

With 3 billion files, operations on the busiest shard [timed out](final-scan.md#the-nightly-with-3-billion-files). We had
blamed socket writes on the leader's thread, without a profile. That was wrong: they took 7% of it.

## Rehearsal

Two shards of 187.5 million files ran on six four-core servers and six two-core load machines, with a cold page cache. The load
was 4,000 clients and 17,000 operations/s, which is about what the busiest shard of the nightly gets, twice. The fault counts
were 14, 3, 3, 3, 1, 1 and 1. A run takes 80 s on 38 cores, and reproduced the timeouts at the first attempt.

Each row is one run with seed 1, and adds to the rows above it. The builds also differ in unrelated work on the leader's thread,
and the hosts vary: the two runs of the second row had the same binary.

| Build | Timeouts | Latency p50, p99 | Slowest | Healthy p99 | Verdict |
|---|---|---|---|---|---|
| ae7fc75 | 53,059 | 5.1 s, 20 s | 20 s | 1,229 ms | `liveness` violation |
| I/O threads, and shared connections for this row only | 0; 3,604 | 0.2 s, 11 s; 0.3 s, 18 s | 18 s; 20 s | 565 ms; 639 ms | `pass`; `inconclusive` |
| Datagrams | 14 | 0.4 s, 9.0 s | 20 s | 840 ms | `inconclusive` |
| 1, 2 and 3 below | 0 | 0.9 s, 8.5 s | 15 s | 819 ms | `pass` |
| 4 | 0 | 0.3 s, 4.9 s | 16 s | 668 ms | `pass` |
| 5, 6 and 7 | 0 | 36 ms, 1.9 s | 6.0 s | 258 ms | `pass` |
| The same with seed 2 | 0 | 156 ms, 3.7 s | 7.6 s | 414 ms | `pass` |

The changes within one row were not measured apart.

## Profile and roofline

In the first run, 2,000 to 2,800 clients a second completed their TLS handshake with a new leader, which lived for about
1.7 s. So some clients never reached a leader. [Datagrams](../docs/spec/transport.md) need no handshake for each client.

| Share of one server's core thread | ae7fc75 | After 3 | After 7 |
|---|---|---|---|
| User code | 43% | 56% | 67% |
| Page faults | 24% | 29% | 7% |
| Reads of the page cache | 15% | under 2% | 6% |
| Sends | 7% | 5% | 6% |

A leader now answers up to 43,000 requests a second from a backlog, against about 10,000. An outage of 1.3 s leaves 11,000,
and 8,500 more arrive each second. So the thread is saturated for at least 0.3 s after each such failover, and new requests
queue meanwhile. Between failovers their p99 is 10 to 30 ms.

## Changes

1. **The backlog follows the answers, oldest request first.** A timer had sent it within 0.5 s, which a cold leader could not
   serve. Every pass started at the lowest client id, so the same clients were refused after each failover.
2. **Denied retries queue by age.** They used to compete for the retry budget only at a scan every 200 ms, while new requests
   passed them. Lookups that met no lock waited 18 s.
3. **Cold reads leave the core thread.** Once a read is pending, later ones skip the attempt on the page cache. The kernel's
   read-ahead is off, which cut the mean read from 17 to 13 KiB. The submitter allocates the buffers, because 64 reader
   threads had each grown a heap. That last step only moved their page faults to the core thread.
4. **Every replica loads its indexes after a recovery,** so a cold lookup takes two reads instead of four.
5. **Blocks that are read once pass through a small queue.** A new leader had filled 384 MiB in 3 s, and these machines pay
   about 1.4 ms for each fresh MiB. A server now takes 250 MiB instead of 823.
6. **Each loaded block lets one more task resume, and 2,048 reads may be pending.** An iteration had admitted 512 requests, but
   started 256 reads and resumed 128 tasks.
7. **The backlog's window waits longer while new requests are slow.** Its fixed timeout still overran the leader.

## At full size

The nightly with 3 billion files then passed at the first attempt, with seeds 1 and 2 at b6b5839. The last two rows are from de22c3d1, which
has the fix below, on another set of machines. These are all the runs.

| Seed | Load; faults; scan; total | Stall p50 | Healthy p99 | Slowest |
|---|---|---|---|---|
| 1 | 27 s; 94 s; 60 s; 186 s | 195 ms | 237 ms | 8.2 s |
| 2, with reused images | 7 s; 97 s; 62 s; 171 s | 232 ms | 404 ms | 19.4 s |
| 2 | 28 s; 91 s; 57 s; 178 s | 182 ms | 193 ms | 6.9 s |
| 3, with reused images | 8 s; 94 s; 53 s; 158 s | 213 ms | 340 ms | 13.9 s |

The three slowest operations of the second run were renames over five shards, each aborted at least twice. They had asked for a
provisional reply, and such a request is valid in one term only. The rule is needed, since a delayed proposal could otherwise
contradict a provisional reply that the client has accepted. So the client gives up the provisional reply instead, for a
rename whose parents are on different shards or that has met a failover.

## What remains

- The healthy p99 is the saturated time after a failover. Serving new requests before the backlog would lower it, and would
  prolong the slowest operations.
- A transaction visits its shards in turn, and a quarter of all shards are down at any time. The 13.9 s of the last run
  were not traced.
- A new leader scans the reply records of each of 4,000 sessions, and a call that misses runs again from its start.
- The first run's verdict was a violation, although its cause was a lack of capacity. The checker cannot see a client's
  pending handshakes.
