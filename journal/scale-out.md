# Sixteen times the customer's size

`campaigns/scale-out-16x.toml` asks for 4 million operations/s on 48 billion files and 1,000 machines with 2,048 cores. That leaves most servers two cores.
The rehearsals divide its shards, files, clients, rate and faults by 16 or by 4, and keep the sizes of the machines. Those are virtual, their processors differ by up to a factor
of 2, and their traffic passes through tunnels that use their own cores. These are all the runs, one of each.

## What changed before any run

| Problem | Choice | Rejected, on paper |
|---|---|---|
| Each of four hops waited for a turn at a fixed rate. | A process raises its rate while its machine has idle time, up to fourfold. Only a link that has had input since its last write gets the further turns. | A rate in proportion to the cores: twice the packets would take most of a two-core server. A rate from the sender's idle time alone: idle clients would flood a slow relay. |
| The hottest leader got its requests in envelopes, and so had no I/O threads. | A sender with 100 messages/s for one server asks it for a direct link. The server decides by its cores, and an offer expires. | Batches within envelopes: a profile of a relayed leader had no function of the relay layer above 0.5%. A threshold on the sender alone: it cannot know the receiver's size. |
| The hottest shard and its checker needed a hand-written inventory. | A run predicts each shard's rate from its campaign, and asks the agents for their cores. | Measuring each machine's speed: that changes with the host's other tenants. |

The controller [no longer forwards](checker-under-faults.md) the checker's batches.

**In the simulator,** `scale-rehearsal.toml` at 250,000 operations/s with seed 1 has 1,000 machines of one core, and so no direct links. Its healthy p50 and p99 were 67 and 358 ms at `0b00fd29`,
and 36 and 268 ms at `987bccf4`, which has the raised rates. Earlier [trials with other fixed rates](million-operations.md#latency) had only traded the tail for the median.

**On one machine,** 36 shards with direct links and two failovers of the hottest one passed. Other work kept that machine's cores busy, so the run gives no timing.

## A sixteenth

Only separate machines have those cores, disks and packet costs. The questions for 60 of them:

1. Does a server with two cores sustain the average shard's 15,600 operations/s through failovers with a cold cache, and what is busy if not?
2. How long do the power losses of a rack and of the site last for clients?

`0f129f0e` ran on 45 servers with two cores, 3 with four, 11 load machines with two, and a controller. The four-core machines got shard 0.

| Rate; seed | Verdict | Refused | Healthy p50; p99, ms | Slowest, s | Spurious elections | Final scan: half, 90% and all, s |
|---|---|---:|---|---:|---:|---|
| 250,000/s; 31 | `inconclusive` after 87 s | 0.04% | 114; 1,229 | 9.5 | 55 | 6.1, 8.2, 14.7 |
| 125,000/s; 32 | `pass` after 60 s, on the first run's images | 0 | 62; 221 | 6.7 | 3 | 6.4, 8.2, 18.1 |

During the first load the servers' cores were 12% computing, 21% in the kernel, 4% on the network, 24% waiting for disks, 7% stolen and 32% idle. No main thread was saturated for more than 1 s.
So the machines mostly waited, and two of our own feedback rules were why. Both had been tuned on machines with many cores.

- **The batch interval rose to its limit of 100 ms.** It assumes that a thread's waits for a core fall as the interval grows. On two cores, a leader waits for the disk and network threads that its own batch has started, whatever
  the interval. In the second run, shards 1 to 4 had a healthy p50 of 90 to 99 ms, and shard 0 on four cores one of 19 ms. The interval now exceeds 9 ms only if less than a fifth of the cores are idle.
- **Leaders handed over 57 times for want of CPU time,** each to a follower with a cold cache. They waited for a core for 30 to 55% of the time and used 31 to 79% of one, and a follower had twice that idle.
  But the network's time is charged to no process, and would move with the leadership. The leader's own idle time now counts as time that it has.

**The final scan** read 11.8 GB on each machine, so the slowest disk set the time to the verdict. The simulated drive knows which sectors it has written. A table that the checkpoint has at its original offset, on
sectors without a write, is now taken as unchanged. One section in 32 is still read and decoded. Scanning during the load was rejected, because the disks are its scarcest resource.

## A quarter

64 shards are the first size with relays, which cost packets that one machine does not charge for. The questions for 237 machines:

1. What do relays add to the latency and the CPU time, with the raised packet rates and the direct links?
2. Does the hottest shard drain its backlog on eight cores?
3. Which phase's slowest machine sets the time to the verdict?

`987bccf4` ran on 180 servers with two cores, 6 with four and 6 with eight, 44 load machines with two, and a controller: 528 cores. The hosts took 11% of the median machine's time during the first load, 37% or more of a tenth
of the machines', and 64% of the worst one's.

| Rate; seed | Verdict | Refused | Healthy p50; p99, ms | Spurious elections | From the load's end to the verdict, s |
|---|---|---:|---|---:|---:|
| 1,000,000/s; 33 | `inconclusive` after 128 s | 3.1% | 112; 3,195 | 11 | 32 |
| 500,000/s; 34 | `inconclusive` after 102 s | 0.6% | 100; 2,310 | 16 | 43 |

Neither had a timeout, and both replayed every crash. This is the time table of the first.

| Phase | Duration, s | Limit, s | Half, 90% and all finished after, s | Servers' cores: computing, kernel, network, disk, stolen, idle, % | Why the last were last |
|---|---:|---:|---|---|---|
| Bulk load | 39.5 | 6.9 | 20.2, 25.9, 37.6 | 44, 15, 1, 4, 4, 32 | Not examined |
| Startup | 10.3 | 0 | | 3, 15, 3, 28, 16, 35 | Not examined |
| Load and faults | 46.5 | 27 | | 13, 25, 5, 16, 16, 24 | All wait for the schedule, whose 188 faults take at least 1 s each, eight at a time. |
| Drain | 7.9 | 0 | | 7, 18, 4, 25, 14, 32 | The backlogs after the site's power loss |
| Final scan | 8.3 | 0.2 | 2.7, 4.4, 8.0 | 29, 18, 3, 16, 11, 23 | Not examined |
| Check | 13.9 | 0 | | 4, 15, 3, 0, 12, 66 | The checker had followed the load at about half its speed. |

**Halving the rate hardly helped,** and idle machines spent 15 to 22% of their time in the kernel. So the cost was not the load's. Even a follower on an idle machine handled 13,000 TCP segments a second in each direction.

- **The harness probed every link.** Each agent made a TCP handshake with every server machine twice a second, on a thread for each: 384 handshakes a second from each machine, and 470 to each server. That is
  as many packets as the base rate allows a server, and it grows with the square of the size. With more than 16 server machines, an agent now probes a machine only once the kernel shows a connection to it that gets no answer.
- **The checker's shards ran on 60 busy servers with two cores,** at the idle priority, and each of a window's exchanges waits for the slowest. They now use only as many of the largest machines as the rate needs.

The twelve shards with the worst p99 nearly all had a replica on a machine that lost a quarter or more of its time to its host.

### Without the probes

The question for a second cluster of the same sizes: how much of the refusals, the latency and the checker's lag did those two cause?
`8e8370ad` ran on them. The hosts took 2% of the median machine's time and 55% of the worst one's, so the two clusters are not alike, and each row is one run.

| Rate; seed | Verdict | Refused | Healthy p50; p99, ms | From the load's end to the verdict, s |
|---|---|---:|---|---:|
| 1,000,000/s; 35 | `inconclusive` after 94 s | 0.45% | 61; 1,638 | 10 |
| 600,000/s; 36 | `inconclusive` after 52 s, on the first run's images | 480 operations | 44; 241 | 12 |

The first had no timeout and 3 spurious elections. Its servers used 69 µs of CPU time for each operation. This is its time table.

| Phase | Duration, s | Limit, s | Half, 90% and all finished after, s | Servers' cores: computing, kernel, network, disk, stolen, idle, % | Why the last were last |
|---|---:|---:|---|---|---|
| Bulk load | 44.7 | 6.9 | 18.7, 25.7, 39.9 | 41, 14, 1, 6, 2, 37 | They waited for their disks or their hosts. |
| Startup | 3.9 | 0 | | | Not examined |
| Load and faults | 35.5 | 27 | | 14, 18, 3, 25, 5, 36 | All wait for the schedule. |
| Drain | 3.2 | 0 | | | Not examined |
| Final scan | 5.5 | 0.2 | 1.7, 2.1, 5.4 | | Not examined |
| Check | below 1 | 0 | | | The checker kept up with the load. |

## The hottest leader of a quarter

One machine's leader serves 230,000 operations/s of the same mix, but a quarter's hottest one was saturated at 55,000. The question for the same 237 machines: where does its main thread spend the difference,
with relays, 63 other shards and virtual processors?

`8cea658c` ran once with seed 42, in a build with frame pointers and without link-time optimization. It was `inconclusive` after 97 s: 1.6% refused, no timeout, and a healthy p50 and p99 of 81 and 3,178 ms.

**The profile has no large item.** Transactions and their messages take about 15% of the hottest leader's main thread, cold reads 20%, TLS and the other work on peer connections 13%, page faults 6% and lease grants 4%.
One of its three machines lost 35% of its time to the host.

**The ordinary leaders are at their limit too, which the report did not show as saturation.** A two-core machine that led 13,000 to 18,000 operations/s for most of the run had used two thirds of both cores, or about 100 µs for each
operation. Half of that was the server's, and most of the rest the tunnel's. Its main thread waited for a core for a quarter of the time. So shard 6, whose hosts took almost nothing, had not drained the backlog of the site's outage after 12 s.
Meanwhile the followers, two thirds of all machines, used a quarter of their cores and hardly read their disks.

## The highest rate that passes

Leaders now hand over when their host takes their time. The question for the same 237 machines: at which rate does a quarter pass, and what does a server then carry?

`28b5638a` ran these, in this order. The later ones linked to the first one's images. The hosts took 5 to 6% of the servers' cores during the load. No operation timed out.

| Rate; seed | Verdict | Refused | Healthy p50; p99, ms | Spurious elections | From the load's end to the verdict, s | Servers' CPU time per operation, µs |
|---|---|---:|---|---:|---:|---:|
| 1,000,000/s; 61 | `inconclusive` after 92 s | 0 | 75; 889 | 21 | 12 | 73 |
| 600,000/s; 62 | `pass` after 52 s | 0 | 47; 245 | 20 | 10 | 99 |
| 800,000/s; 63 | **`pass` after 55 s** | 0 | 60; 360 | 16 | 13 | 84 |
| 1,000,000/s; 64 | `inconclusive` after 61 s | 0.05% | 70; 618 | 22 | 17 | 72 |

The first missed only the healthy p99 of 500 ms, and replayed all 594 crashes. This is its time table.

| Phase | Duration, s | Limit, s | Half, 90% and all finished after, s | Servers' cores: computing, kernel, network, disk, stolen, idle, % | Why the last were last |
|---|---:|---:|---|---|---|
| Bulk load | 37.2 | 6.9 | 26.6, 29.5, 35.6 | 44, 16, 1, 8, 3, 28 | Three of the last four lost 8 to 10 core-seconds to their hosts. |
| Startup | 4.8 | 0 | | 2, 6, 1, 39, 3, 49 | Not examined |
| Load and faults | 38.0 | 27 | | 14, 21, 4, 23, 6, 33 | All wait for the schedule. |
| Drain | 4.2 | 0 | | 7, 11, 2, 34, 4, 42 | Not examined |
| Final scan | 5.3 | 0.2 | 1.9, 2.3, 4.9 | 47, 10, 1, 17, 3, 22 | The hosts took half of the last three machines' cores. |
| Check | 1.3 | 0 | | | The checker kept up with the load. |

| Shards | Highest rate that has passed, per s | Per shard | Per server | Build |
|---:|---:|---:|---:|---|
| 16 | 125,000, of two rates tried | 7,800 | 2,600 | `0f129f0e` |
| 64 | 800,000 | 12,500 | 4,200 | `28b5638a` |
| 256 | Not run | | | |

## What stands in the way

A quarter passes at four fifths of its rate but not at its full one, so 1,000 machines were not tried.

- **The hottest shard.** At 1,000,000/s, shard 0 served 57,000 operations/s, and its main thread was saturated for 24 of the load's 38 s. The profile is flat. At full size that
  leader would need more than 190,000/s, with reserves to drain a failover's backlog.
- **Ordinary leaders on two cores** have too little reserve to drain a backlog soon, while their followers idle. Reads on followers would help both.
