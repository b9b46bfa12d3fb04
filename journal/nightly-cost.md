# The nightly's CPU time and healthy latency

The nightly used 245 µs of CPU per operation against a target of 150, and its healthy p99 was 150 to 250 ms against 20
([baseline](baseline.md)). On a shortened nightly, the changes below took the medians from 268 µs and 116 ms to 213 µs
(194 on a quieter host, before the last four changes) and 24 ms. With the [larger batches](#larger-batches) that
followed, the full nightly meets both targets: 139 to 145 µs and 16.3 to 16.5 ms.

## Roofline

These are estimates. Each client has its own connections and sends 20 operations per second, so no two requests share a write.

| Per operation | µs |
|---|---|
| One unbatched request and reply, at 10 µs for each side | 20 |
| Up to 0.23 connections opened and closed (400 failovers of 4,000 clients in 7 million operations), at about 80 µs | 18 |
| Execution, three stores, the history, and the recovery of 648 processes | 25 |
| The checker | 9 |
| The final scan | 8 |
| Floor, if wakeups and replication messages were shared by large batches | 80 |

The floor of the healthy p99 is the simulator's 10 ms.

## Profile

`perf record -a -g` for 8 s before the changes. The run got only 8 of the 20 cores that it needed, so this profile
overstates retransmissions and understates wakeups and the checker. No profile was taken on an idle machine.

| Share of the samples in main threads | Servers, agent and controller | Load processes |
|---|---|---|
| All | 62% | 38% |
| `sendto`, which includes the receiver's TCP input and its wakeup | 14.4% | 17.3% |
| `epoll_wait`, `recvfrom` | 5.0% | 1.9% |
| `socket`, `connect`, `accept4`, process exit | 3.9% | 4.8% |
| Huge page faults | 4.3% | |
| The largest store function | 1.5% | |

## Changes

1. **Resume a backlog a few sessions at a time** (`client-core/src/backlog.rs`). A client process used to resend everything
   when it found a new leader. That is up to 400 `connect` calls in one iteration, during which it serves no healthy shard,
   and thousands of requests ahead of each new one on a leader with a cold cache. Now each answer admits one more session.
   The delay opens a gap in which a provisional reply of the old term could arrive after later mutations ran in the new
   one, so such a reply is ignored.
2. **Poll once per millisecond under sparse traffic** (`transport/src/endpoint/coalescing.rs`). At 5,000 requests per
   second a leader is idle between any two, so a read cost four wakeups and its own read round. A closed loop would lose
   throughput to a fixed delay, so the delay applies only while most reads come from connections that were idle for 20 ms.
3. **Four small changes, timed only together:** the backlog takes 100 round trips instead of 32; a waiting `readdir`
   checks its locks before it scans again; an iteration runs 128 woken tasks instead of 2,048; `TCP_QUICKACK` is off.

## Measurements

`campaigns/nightly.toml` with fault counts 40, 8, 8, 8, 5, 2 and 1 (94 failovers, 1.6 million operations, 24 s), seed 1,
release build, a VM with 32 AMD EPYC cores and no other work. The scan and the whole-cluster fault weigh four times as much as in
the full run. Each pair ran alternately on its own VM; during the second, the host was busy. These are all the runs, and all passed.

| Pair | Commit | Changes | CPU per operation, µs | Healthy p50, ms | Healthy p99, ms | Stall p50, ms |
|---|---|---|---|---|---|---|
| A | `4d70e46` | none | 281, 268, 268 | 1.4, 0.8, 0.8 | 194, 116, 89 | 282, 276, 276 |
| A | `36c05cb` | 1, 2 | 202, 193, 194 | 3.0, 3.0, 3.0 | 43, 43, 36 | 265, 267, 265 |
| B | `8f37d4d` | 1 | 280, 248, 249 | 1.1, 3.8, 3.3 | 85, 78, 90 | 269, 277, 273 |
| B | `ec8437d` | 1, 2, 3 | 202, 217, 213 | 3.0, 4.8, 3.3 | 24, 27, 23 | 264, 275, 267 |

Each step's own gain is a comparison of medians across the two VMs, and so is approximate:

| Change | CPU | Healthy p99 |
|---|---|---|
| 1 | within the noise | 116 to 85 ms; the ranges touch |
| 2 | 249 to 194 µs | 85 to 43 ms |
| 3, with unrelated commits such as overload shedding | no gain: 194 to 213 µs, on the busier host | 43 to 24 ms |

## Costs

- The median latency rose from 1 ms to 3 ms.
- Requests that waited for an outage now yield to new ones. The p99 of all operations stayed at 1.4 to 1.9 s.
- Transactions have more hops, and hold their locks across them. `rename-storm.toml` with 2 faults of each kind instead
  of 5, and its fault requirements reduced to match, passed in all six alternating runs:

| Commit | Healthy p50, ms | Healthy p99, ms | CPU, s |
|---|---|---|---|
| `8f37d4d` | 10.4, 9.5, 12.9 | 71, 53, 72 | 324, 308, 296 |
| `ec8437d` | 13.1, 15.7, 14.2 | 65, 94, 71 | 215, 246, 240 |

Closed-loop throughput was not timed again. A unit test checks that such traffic gets no delay.

## Failures and wrong guesses

- The two profiled runs (seed 1, before and after) shared their machine with compilers, offered 91% and 76% of the load,
  and were `inconclusive`. Their latencies say nothing.
- Store scans were the first suspect, but the kernel's network path dominates the profile.
- `TCP_QUICKACK` should save two segments per connection. No CPU gain was visible.
- The first version of change 2 cut the sleep short at the caller's timeout. A load process's next arrival is about
  125 µs away, so it would have formed no batch. This was corrected before any run.

## Larger batches

The full nightly then cost 161 to 175 µs. A second profile had the kernel at half of all samples, and sends at 22%.
A leader that polls every millisecond gets five requests, and pays a read round, an append and three flushes for them.

4. **Deliver immediate disk completions in the same iteration** (`d719c95`). Each log write had cost one more poll.
5. **Read clients every 3 ms** (`27b5e07`). Peers and the disk keep 1 ms, so a transaction pays the longer delay only once.
6. **Poll every 2 ms in a client process** (`80b2a13`).

The shortened nightly, seed 1, on idle VMs. The variants of a group ran alternately, and all runs passed. Group C is
`6cf8b07` with its environment variables. Group D is `b09cb81`, which also has a faster store and announced elections.

| Group | Variant | CPU per operation, µs | Healthy p50, ms | Healthy p99, ms |
|---|---|---|---|---|
| C | Neither 4 nor 5 | 218, 211, 199 | 6.9, 3.1, 3.0 | 183, 30, 19 |
| C | 4 | 180, 204, 196 | 3.3, 3.5, 3.4 | 26, 33, 27 |
| C | 4 and 5 | 172, 189, 195 | 4.6, 4.7, 4.7 | 32, 31, 25 |
| C | 4 and 5, with io_uring | 197, 203, 196 | 4.5, 4.6, 4.5 | 28, 37, 22 |
| C | 4 and 5, without huge pages | 194, 193, 190 | 4.7, 4.7, 4.7 | 37, 33, 38 |
| D | Without 6 | 173, 165, 161 | 4.6, 4.5, 4.5 | 15, 15, 15 |
| D | With 6 | 190, 163, 153 | 5.8, 5.7, 5.6 | 22, 16, 16 |
| D | With 6 and a fixed failure timeout, which costs the same | 165, 158, 155 | 5.7, 5.7, 5.6 | 16, 16, 16 |

The hosts' speed drifted by more than any one gain. Changes 4 and 5 each won all three rounds, by a median of 3 to 5%.
Change 6 gains about 3%, which is within the noise. Changes 5 and 6 each add 1.1 to 1.3 ms to the median latency.

Two fixes were sized only in the profile. The scan's `memcmp` of empty symlink targets was 2% of a shortened run, because
a masked vector load from a dangling pointer is slow. Calls to `memmove` for varints were about 1%.

## epoll against io_uring

System calls dominate, so `6cf8b07` has an io_uring endpoint for servers and load processes; `a5daf2d` removed it. It
submits all sends of an iteration with one call, and has a multishot receive for each connection, a shared buffer ring and
deferred task work. It has no TLS and no backpressure on input, so a complete one would cost more.

It lost all three rounds above, by 1 to 15%, on Linux 7.3. Entering the kernel is a small part of a send: the time is in
TCP, in cache misses on about 100,000 cold sockets, and in waking the receiver. io_uring does all of that too. epoll stays.

## What remains

`perf record -a -g` of half a nightly before change 6, on a shared machine at a load average of 100, without LTO:

| Work | Share |
|---|---|
| Sends | 24% |
| Opening and closing connections, and process exits | 11% |
| Waiting and receiving | 10% |
| Page faults, mostly of restarted servers | 5% |
| The rest of the servers | 23% |
| The rest of the load processes | 8% |
| The checker | 7% |
| The scan and the bulk load, which weigh half as much in a full run | 8% |
| Drives, crash records and status polling | 5% |

An operation causes 1.23 replies and about 0.5 other messages from servers. The total is 1.8 times the estimated floor.

- Unix sockets would make sends cheaper, but the nightly would no longer test the transport that real clusters use.
- Holding requests while a leader is silent would save an estimated 2%, but no fsync would then reach a frozen server.
- Comparing the scan pages of a shard's replicas as bytes would save about 1%.

## Batches that follow CPU pressure

The batch interval now grows while the thread waits for a core for more than a fifth of the time. A follower's first answer
to a batch ends the leader's sleep, since all reads of the batch wait for it. On a machine without spare cores the checker
starts after the load. The gains of the last two were not measured by themselves.

The shortened nightly on idle VMs, seeds 1 to 3; single figures are seed 1. Each group had its own VM. "8 cores" is `taskset`.

| Group | Cores | Batch interval, ms | CPU per operation, µs | Healthy p50, ms | Healthy p99, ms |
|---|---|---|---|---|---|
| E | 32 | 4fa8b89, seed 1 twice | 184, 162 | 5.8, 5.7 | 20, 16 |
| E | 32 | 1.5 | 180 | 2.9 | 28 |
| E | 32 | 1.5 to 12 | 186 | 3.0 | 50 |
| E | 32 | 3, without the early wakeup | 166 | 5.1 | 31 |
| E | 32 | 12 | 138 | 16.1 | 39 |
| E | 8 | 4fa8b89 | 122 | 18.6 | 334 |
| E | 8 | 1.5 to 12; `inconclusive`, 481 timeouts | 107 | 117 | 1,581 |
| E | 8 | 30 | 100 | 54.5 | 754 |
| F | 32 | 4fa8b89, seeds 1 and 3 | 161, 157 | 5.6, 5.6 | 16, 16 |
| F | 32 | 1.5 to 32, seeds 1 and 3 | 172, 173 | 2.8, 2.8 | 32, 34 |
| F | 8 | 4fa8b89; seed 1 `inconclusive` | 138, 120, 120 | 170, 11, 9 | 4,489, 100, 90 |
| F | 8 | 1.5 to 32 | 106, 110, 108 | 39, 30, 36 | 485, 187, 631 |
| G | 32 | 1.5 to 32 | 195, 174, 183 | 2.9, 2.8, 2.9 | 45, 15, 19 |
| G | 32 | **3 to 32** | 159, 161, 164 | 4.6, 4.6, 4.7 | 17, 18, 22 |

The failed run of group E had readers that never yield and no pings ([convoys.md](convoys.md)); its cause was not isolated.
A minimum of 1.5 ms costs 13% more CPU time than 3 ms, and still misses the p50 target of 2.5 ms.

The full nightly, one run each; all passed:

| Cores | Build | Seed | To verdict, s | CPU per operation, µs | In servers | Slowest operation, s |
|---|---|---|---|---|---|---|
| 32 | 4fa8b89 | 2 | 86 | 132 | 74 | 6.2 |
| 32 | 1.5 to 32 ms, on a host that was then busy | 2 | 89 | 188 | 110 | 6.9 |
| 32 | 3 to 32 ms, on another VM | 2 | 88 | 162 | 94 | 6.5 |
| 8 | 1.5 to 32 ms | 1, 2 | 127, 121 | 107, 104 | 56, 54 | 16.9, 12.1 |

The full run costs a fifth more than at 4fa8b89, although the shortened one costs the same. The cause is not known.

Batching cannot reach 70 µs: even 30 ms leave 100. In a profile of a quarter-size nightly on a busy machine, `sendto` took
19%, page faults 9%, opening connections 6% and receiving 7%, and no function of ours 1%. Standby connections would move the
handshakes without removing any, because every restarted server needs new ones. Datagrams would save an estimated quarter,
but need keys that outlast a server process. Both were built later ([datagrams.md](datagrams.md)).

## Shorter delays

With datagrams, the healthy median was still 4.4 ms. A request waited for two polls of its client process and one of its server.
A client's poll costs one wakeup, and a server's batch about ten, so 91bd575 polls clients every 0.4 ms instead of 1.5, and servers
every 2 ms instead of 3. While cores are idle, acknowledgements and flush completions also end a leader's sleep, since transactions
set the p99. The three changes were measured only together: on the busy machine where we tried them apart, the intervals had
grown in every variant.

The shortened nightly with seed 1, alternating on one idle VM. These are all the runs, and all passed.

| Cores | Delays | To verdict, s | CPU per operation, µs | In servers | Healthy p50, ms | Healthy p99, ms | Longest stall, ms |
|---|---|---|---|---|---|---|---|
| 32 | Before | 22.5, 21.4, 21.3 | 166, 145, 146 | 98, 87, 88 | 4.5, 4.4, 4.4 | 17.0, 14.8, 14.7 | 268, 145, 136 |
| 32 | **Shorter** | 21.5, 21.6, 21.7 | 176, 183, 178 | 109, 113, 109 | 2.3, 2.4, 2.3 | 11.1, 11.5, 11.3 | 142, 126, 125 |
| 8 | Before | 26.5, 26.4, 26.1 | 103, 104, 102 | 55, 56, 54 | 12, 11, 14 | 97, 80, 94 | 205, 187, 204 |
| 8 | **Shorter** | 26.1, 26.7, 26.8 | 103, 104, 105 | 56, 54, 55 | 10, 14, 14 | 96, 134, 118 | 246, 304, 208 |

The shorter delays meet the latency targets, and cost 32 µs on an idle machine. That is about 40 µs for each added wakeup, by our
estimate of their number. They cost nothing where cores are scarce, and neither variant comes near 70 µs, so we kept them.

On 8 cores, 3.1 to 3.5 s of each run went to a check that started after the load, although the load left an estimated two cores idle.
The checker now runs during the load up to 12,000 operations/s per core. That change alone (d6ebf92), alternating on 8 cores of
another idle VM; all runs passed. It also saves CPU time, partly because the servers' batches grow.

| The check runs | To verdict, s | CPU per operation, µs | Healthy p50, ms | Healthy p99, ms | Longest stall, ms |
|---|---|---|---|---|---|
| After the load | 27.6, 26.1, 26.2 | 110, 104, 105 | 15, 9, 12 | 260, 67, 75 | 421, 151, 268 |
| **During the load** | 24.0, 23.5, 23.5 | 97, 96, 95 | 17, 16, 15 | 118, 193, 114 | 328, 231, 274 |

## The apparent regression

The full nightly had cost 132 µs at 4fa8b89 and 162 µs later, on different VMs. We ran 4fa8b89 and a build from before the datagrams at the
same time on a busy machine, with four shards at the nightly's load per shard, for 64 to 79 s. Seeds 1 to 3 gave 176, 152 and
148 µs for 4fa8b89, and 175, 147 and 147 µs for the later build. Three of the six runs were `inconclusive`, at load averages of 83 and
130. So the later code does no more work. Its scrubs and replica comparisons, our first suspects, have 0.5% of a profile.

Two explanations remain, and we did not separate them. One commit gave 145 and 166 µs on one VM in the table above. The later build
also woke more often, with client polls of 1.5 ms instead of 2 and the early wakeup, which costs CPU time only while cores are idle.

## What remains of the CPU time

`perf record -g` of a shortened nightly with datagrams, without LTO. The machine was overloaded and the run `inconclusive`, so
this understates wakeups and overstates the clients' retries.

| Work | Share |
|---|---|
| Servers in user space; no function of ours has 1% by itself | 27% |
| Load processes in user space | 17% |
| Sends, of which 5 points are the servers' TCP | 14% |
| The checker | 14% |
| The bulk load and the scan, which weigh a quarter as much in a full run | 8% |
| Page faults of servers, mostly the clearing of huge pages after a restart | 6% |
| Receiving and waiting | 5% |
| Drives and status polling | 5% |
| Opening and closing connections | below 1% |

Without connections, the roofline at the top of this page is 62 µs, and it assumes that batches make wakeups free. On 8 cores we
are at 1.5 times that. A median of 2.5 ms allows batches of only ten requests, so it excludes 70 µs on these VMs.

These attempts gained nothing. Each ran beside its control on the busy machine:

| Attempt | Result |
|---|---|
| The allocator keeps freed memory | Page faults fell from 7.7% to 6.5%, but the CPU time was 177 µs against 160. One `inconclusive` run each. |
| No huge pages | Page faults were 5.0%, and the CPU time 170 µs. The same. |
| A socket buffer for the disk link that holds a whole read (3909229, since reverted) | The median time from power-on until caught up was 136, 93 and 136 ms, against 132, 113 and 132. |

Not built: letting entries that only provisional replies depend on wait for the next urgent append would save an estimated 8 µs.

## What remains of the wall time

The stated durations of the faults need 67 s on six slots. The first healthy second, the packing, the cluster fault, the setup and
the scan add about 6.5 s. Every 16 ms that a fault holds its slot longer adds a second, so 75 s allows 25 ms for each fault. The
simulator, which charges no CPU time, already needs 20 to 30 ms from power-on until a replica is seen to have caught up. Processes took
105 to 127 ms on 8 cores, and waiting for crash points comes on top. A restart reads the whole retained log of
16 MiB or more, although only the part after the checkpoint is applied. Reading the rest on demand is the next step.

## The full nightly against the release and the baseline

Each pair ran alternately on its own VM, three times, and these are all the runs. ce34fad3 and de22c3d1 still packed their run
directories. During the baseline's pair the host was contended, more so in the baseline's runs.

| Cores | Seeds | Commit | To verdict, s | CPU, µs | Stall p50; p99, ms | Healthy p50; p99, ms | Slowest, s | Timeouts |
|---|---|---|---|---|---|---|---|---|
| 32 | 101 to 103 | 4fa8b89 | 88.9, 86.4, 86.4 | 135 to 143 | 268 to 270; 284 to 310 | 5.6 to 5.7; 16 to 17 | 6.2, 6.0, 13.0 | 0 |
| 32 | 101 to 103 | ce34fad3 | 87.6, 86.9, 86.4 | 174 to 177 | 117; 132 to 134 | 2.3; 12.6 to 12.8 | 4.5, 4.4, 5.0 | 0 |
| 32 | 107 to 109 | `baseline` | 116, 129, 130 | 261 to 295 | 348 to 349; 650 to 1,029 | 1.7 to 4.5; 553 to 680 | 20 | 3,472, 6,555, 1,479 |
| 32 | 107 to 109 | b907b8ba | 84.2, 85.0, 84.8 | 177 to 179 | 118; 135 to 141 | 2.4 to 2.5; 13.1 to 13.9 | 7.1, 4.5, 5.1 | 0 |
| 8 | 104 to 106 | 4fa8b89 | 117, 131 (`inconclusive`), 116 | 103 to 109 | 300 to 321; 378 to 614 | 14 to 73; 344 to 922 | 17, 20, 20 | 0, 7,742, 16 |
| 8 | 104 to 106 | de22c3d1 | 97, 105, 95 | 95 to 101 | 136 to 196; 222 to 419 | 19 to 29; 64 to 184 | 6.9, 12.9, 6.4 | 0 |
| 8 | 110 to 112 | de22c3d1 | 151 (`inconclusive`), 110, 107 | 102 to 157 | 200 to 488; 429 to 1,183 | 30 to 623; 251 to 6,390 | 22, 13, 10 | 446,382, 0, 0 |
| 8 | 110 to 112 | b907b8ba | 115 and 117 (`inconclusive`), 107 | 100 to 107 | 269 to 334; 591 to 772 | 41 to 61; 631 to 2,589 | 21, 21, 18 | 24,499, 30,434, 0 |

The last pair had a slower host, on which builds took 1.6 to 1.9 times as long. b907b8ba did worse with two of its three seeds, so a
regression between those commits is not excluded. The first suspect is da4749ba, which sends some reads to the drive's host.
