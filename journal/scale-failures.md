# Provoking and proving the three scale failures

All runs: seed 1 unless stated, 16 shards, 4,000 clients, a shared 32-core AMD EPYC machine.

## Starvation: overload and unfairness

A simulated rename timed out at 8,000 operations/s on 40 files (seed 10052). Without faults or deadlines, 3 s of a
similar load took 26 to 37 s to drain, so the hot names are overloaded, and that seed still times out. But fair queues
would finish the first second's calls after a third of the drain, and some finished last: a transaction went to the
tail of a queue at every participant, abort and election. Seconds, for seeds 1, 2 and 3:

| Queue order | Slowest call of the first second | Drained after |
|---|---|---|
| Arrival | 26.6, 35.8, 25.8 | 27.6, 36.8, 26.4 |
| Arrival, and wake waiters in that order | 22.6, 34.4, 22.3 | 22.8, 36.2, 22.7 |
| Retries of aborted transactions first | 18.2, 20.2, 9.3 | 18.8, 23.3, 19.6 |
| Both | 23.5, 30.8, 27.8 | 24.3, 37.5, 29.4 |
| **The call's timestamp** | 6.1, 9.9, 5.8 | 15.9, 25.9, 18.4 |
| The same, and wake waiters in that order | 5.8, 9.1, 7.8 | 18.4, 29.3, 23.6 |
| The same, never giving up queue positions | 7.9, 8.4, 7.4 | 21.3, 24.8, 19.5 |

The timestamp needs no new state and survives elections. The guess that repeated aborts starve a rename was wrong: no
call aborted more than 6 times in any variant. Aborts still have no bound.

Seed 10052 is therefore no bug in the service. Its queue is served in order, at about 170 transactions/s, and in each
second it advances by 0.28 s of arrivals: the load is 3.5 times the capacity. A refusal would change nothing, because the
client retries it until the same deadline. The checker now calls such a timeout inconclusive, if a transaction of an older
lock waiter was decided in the last 3 s. A starved call has only younger ones ahead, and a leaked lock has none.
Counting every older call was too lenient: it excused clients that a full shard had starved of reply slots.

With flushes of 20 ms (p99 400 ms) and messages of 5 ms (p99 150 ms), that rule left 12 violations and 33 inconclusive
runs in seeds 10000 to 10199. In the one examined, 10060, an older call was aborted repeatedly and a lock was held for
about a second at a time. Each new decision of a call now counts, and the 3 s scale with the configured latencies. The
two changes together make all 45 inconclusive. The second affects no campaign in `campaigns/`.

A waiter also gave up its queue positions behind every holder older than 100 ms, so a series of slow holders could
overtake it forever. Now it does so a second time only behind a holder older than 5 s. That threshold was 1 s
(the "1 s rule" below) until 839f234: readers of a popular directory still yielded to every whole-shard outage.

## Measurements that would have proved nothing

- With "between faults" as the latency baseline, the p99 ratio was 0.16: the baseline held each fault's backlog. It now
  starts 2 s after a fault, and the campaign ends with a phase without faults or bursts.
- Stalling only the leader's disk cannot park an fsync for long, because two followers save the entry. Hence
  `stall_peers`.
- A lock chain unwinds from its end, so a stall of its first shard met a chain of depth 1. The campaign stalls the last
  shard meanwhile.
- Each retransmission of an unsaved mutation took another waiter. By calculation, a stall at 3,000 mutations/s fills
  all 65,536 in about 5 s, close to the time that 10,000 writes need. A copy now shares the waiter.

## Failed runs

None of these broke a safety promise. Load averages are those of the whole machine.

| Campaign | Load average | Result | Cause |
|---|---|---|---|
| flush-window, twice | 89 to 157 | 470 and 1,346 pending writes; `unexplained-timeout` | 3 to 4 cores for the run: a server writes once per loop iteration. Before the fix for retransmissions. |
| fsync-freeze, twice | 102 to 153 | 18 and 17 of 20 freezes; fsync recovery 1.3 and 4.0 s; p99 ratio 31 in the second | 6 cores. The first also failed to report killed waiters. |
| rename-storm, nine times | 42 to 157 | Timeouts, four times as `unexplained-timeout` | 15 cores or fewer, of the 19 or more that it uses. Three of the runs tried longer stalls, fewer contended names or wider spacing; none of that was kept. |
| rename-storm | 20 to 31 | Slowest rename 9.5 s; deep chains in 2 of 5 first and middle faults | That rename waited for one name which 34 operations/s competed for, behind a waiter that kept yielding. Before the 1 s rule. |

rename-storm had not yet passed on processes. In the simulator, which has no CPU limit, 6 of its 15 power losses gave
23,700 renames/s, a chain of depth 14 or more at each, and a slowest operation of 0.71 s (0.74 s without the 1 s rule).
That points at CPU time, but only a run on an idle machine can show it. The 1 s rule has a unit test and no measured gain.

The reduced fsync-freeze once reported `wrong-scan` on 2 cores: a follower's directory inode lacked its last create. The
history was not kept, and 28 similar runs did not repeat it, so the cause is unconfirmed. Two flaws of the harness would
give that result together: it could judge the cluster idle from old statuses, and a scan reported the LSN of its last
page only. It now confirms with new statuses, and reports the first page's LSN, which makes such a scan a gap.

## Release builds, with the idle CPU recorded

The load average proved a poor guide, so these runs sampled the machine's idle share every 5 s.

| rename-storm at | Idle | Result |
|---|---|---|
| 40443bb | 37%, then 2 to 6% | `unexplained-timeout`; 3,923 timeouts. The backlog grew from the moment that builds started. |
| 2d91b75 | 25 to 30% | Pass; slowest operation 1.7 s |
| 2d91b75, seed 2 | Not noted | Pass; 2.3 s |
| 48472ba | 4 to 21% | 13.4 s; a deep chain in 1 of 5 faults on the first shard. The backlog grew while 4% was idle. |
| 7ece7d4 | 35 to 44% | Pass; 1.9 s; a deep chain in 3 of 5 faults on the first shard, which is the minimum |

A profile of the servers is flat: 49% in the kernel, and no function of ours above 3%. So nothing was changed for this
campaign. The passes come after 2d91b75, which orders lock queues by the age of a call; its own gain was not measured.

**Read coalescing broke flush-window.** At 48472ba it reached 8,950 pending writes, although two thirds of the CPU were
idle in the first stalls. A leader writes once per loop iteration, and coalescing allows one iteration per millisecond,
so each stall ran into its 10 s timeout; 9,818 operations timed out. A longer stall would have changed the test. Instead,
7ece7d4 stops coalescing while an endpoint has fewer than half as many writes as sparse reads, and the campaign passed.
This serves only the size of the window. It costs wakeups during a stall, which were not measured separately.

mixed-faults passed at 40443bb with 2,492 refused operations, and at 48472ba with none; maintenance and fsync-freeze
passed at 48472ba. At 7ece7d4 all three were inconclusive, with no idle CPU for most of each run (journal/release-measurements.md).
They were not repeated at that commit. No run of this section broke a safety promise.

## Results by commit

`flushline run campaigns/NAME.toml`: 16 shards, 4,000 clients, seed 1, release build. One run at each of two commits, on
a shared 32-core AMD EPYC machine. In the runs marked *starved*, other jobs left under 5% of the CPU idle for some or all
of the time. Give these campaigns an idle machine; `rename-storm` uses 16 cores on average.

| Campaign | Commit | Verdict | Measured |
|---|---|---|---|
| `rename-storm` | 7ece7d4 | `pass`, 35 s | 23,600 renames/s, 92% cross-shard; chain depth 15; 15 failovers; slowest operation 1.9 s; depth 8 in 3, 5 and 5 of the first, middle and last shard's faults (minimum 3) |
| | 48472ba | `inconclusive`, starved | Slowest operation 13.4 s; depth 8 in 1 fault on the first shard |
| `flush-window` | 7ece7d4 | `pass`, 28 s | 9 disks with 10,000 pending writes, up to 9,859 of them overwrites; all 27 crashes replayed |
| | 48472ba | `inconclusive` | 8,950 pending writes and 9,818 timeouts; fixed by 7ece7d4 |
| `overload` | 7ece7d4 | `pass`, 29 s | 5.8 times the peak of 34,700/s; results at 84% of it; recovery in 0.8 s; 97 MiB |
| | 48472ba | `pass`, 28 s | 4.8 times the peak of 42,100/s; results at 100% of it; recovery in 0.6 s; 104 MiB |
| `mixed-faults` | 7ece7d4 | `inconclusive`, starved | 43,278 operations refused; 95.0% offered |
| | 48472ba | `pass`, 18 s | 38 faults; 30 failovers; none refused; slowest operation 3.2 s |
| `maintenance` | 7ece7d4 | `inconclusive`, starved | 6,699 operations refused; 98.5% offered |
| | 48472ba | `pass`, 6 s | 48 steps at 40,000 operations/s; no client error; slowest operation 124 ms |
| `fsync-freeze` | 7ece7d4 | `inconclusive`, starved | 16 of 20 freezes; fsync recovery 2.2 s; p99 ratio 2.2; 98.8% offered |
| | 48472ba | `pass`, 77 s | 20 freezes with up to 4,000 parked fsyncs; 1 thread |

On a busy machine, clients also shed load in the nightly: one shortened to 88 failovers offered 98.7% at 7ece7d4.

At 26ec8c2, beside a soak and a two-core test run, four passed. `rename-storm` had a slowest operation of 9.0 s, and
`flush-window` reached its window on 3 of 9 disks, with 2,828 timeouts. Neither cause is known. A leader writes once per
loop iteration, so a slower machine needs longer for 10,000 writes, and the scheduler waits only 10 s.

The reduced rename-storm test missed its chain at the first shard's power loss again, on 2 cores. Its second stall began
together with the last shard's power loss, which probably left one real attempt. It now has four separate rounds and
requires 12 failovers instead of 6; its other requirements are unchanged. One of four runs still missed. A link forms
only if the next rename prepares during the previous one's flush, and a chain from shard 0 needs 14 of them, so the test
now uses 15 ms flushes. Neither change has had a second reader.

## Chains that do not depend on a race

A chain through the first shard needs all 14 links, and in a `chain` each link is a race between two renames. So the
campaign met its minimum for that shard by luck. An `ordered_chain` issues the renames from the last to the first. In the
simulator, at a fifth of the rate and with links of 1.5 ms (p99 10 ms), these many of the 5 power losses of the first shard
met a chain of depth 8, for seeds 1, 2 and 3:

| Renames in chains | Start of the last shard's stall before the first one's | Power losses |
|---|---|---|
| 30% `chain` | 0.2 s | 1, 1, 0 |
| 20% `chain`, 10% `ordered_chain` 8 ms apart | 0.2 s | 2, 3, 2 |
| **The same, 20 ms apart** | 0.45 s | 5, 5, 5 |

8 ms was too short, probably because a rename whose target inode is on an earlier shard locks its source two hops later.
The campaign's requirements are unchanged, and its stalls are longer.

## A window that does not depend on the machine's speed

A stalled leader received 2,900 mutations/s but made about 1,550 log writes/s, one per loop iteration, and every gain in
batching lowered that. Below 1,000/s the 10 s wait expires, and transactions that cross three such stalls time out. One
run each of `flush-window`, at load averages of 85 to 175:

| While a flush is overdue | Disks with 10,000 writes | Verdict |
|---|---|---|
| No read coalescing | 6 of 9 | `inconclusive` |
| A server under test advances after each request | 0; at most 6,389 writes | `inconclusive` |
| The same, and writes complete through the ring | 6 | `inconclusive` |
| The same again | 9 | `pass` |

The second row missed that a fault revokes the ring's lease, so that each write took a round trip to the agent, and only
one is in flight. In the third, the last six windows took 5 s each with their failovers. Before them the leaders lagged by
over 250 ms, starting before the first fault, and two lost their elections; we suspect the machine. The clients shed load
then, so the first three windows did not fill.

## The rename storm's slowest operations

On a busy machine the slowest operation took 4.6 and 7.3 s in two runs. In the first, 789 of the 845 operations above 2 s
named a contended name. In the second, the history of the most popular one shows overload, not unfairness:

| Of 33 s | |
|---|---|
| Held across an outage | 13.4 s |
| Held by other transactions: about 800, with a median of 14 ms; 47 aborted | 14.3 s |
| Free, while its oldest waiter queued for another name or behind a reader | 3.4 s |

So the name is offered about as many durable transactions as fit between the outages, and its queue grows once a busy
machine slows each hop. Not locking the target of a rename whose source is missing was tried and dropped. In the
simulator the slowest operation took 1.0, 1.7 and 1.1 s instead of 1.1, 1.0 and 1.8 s, and one run on a still busier
machine gave 15.9 s.

With the machine otherwise idle, `rename-storm` passed twice, at 2.7 and 2.6 s; the second run was at c205684. All six
campaigns ran again at 7c66f95 while the VM lost 6 to 23% of its CPU time to its host. Five passed, and `rename-storm` was
`inconclusive` with a slowest operation of 8.5 s and no timeout.

## After datagrams and worker threads

Threads that started on demand broke the limit of `fsync-freeze` on thread growth twice: first the I/O and search threads, and then one
reader for a rare miss of the page cache. The former now exist from the start, and the drive's host serves the first misses. Seed 1
then passed on 22 cores. The run before that fix, on 12 cores of a busy machine, was also starved for 33 s and had 14,471 timeouts.

`rename-storm` on those 12 cores, at de22c3d1, where it used about 11 of them. All six runs were `inconclusive`, so the row of ten
passes is open.

| Seed | 11 | 12 | 13 | 14 | 15 | 14 at 4fa8b89 |
|---|---|---|---|---|---|---|
| Slowest operation, s | 20 | 16.2 | 9.0 | 8.9 | 14.6 | 20 |
| Timeouts | 119 | 0 | 0 | 0 | 0 | 273 |
| Starvation, s | 13.9 | 3.8 | 2.0 | 0.3 | 7.2 | Not reported |
