# Overload

[Credits](flow-control.md) have since replaced the shedding that this entry describes.

`campaigns/overload.toml` saturates one shard and then offers it 200,000 operations/s. The queue limits never applied:
the backlog was in socket buffers, and clients retransmitted after 400 ms, so the leader executed mostly copies.

One run each, in the dev profile, on 32 cores with a load average of 50 to 130 from other work.

| Design | Results per second, before and during the overload | Afterwards |
|---|---|---|
| No shedding (1 shard, 1,000 clients, 5 s) | 43,000, then 12,000 to 24,000 | No recovery; most operations timed out. |
| Refuse all requests of a connection that has waited 250 ms; clients then limit new operations | 22,000, then 8,500 | No recovery; 3 timeouts. |
| The same, but serve the first three requests of each read (chosen) | 25,000, then 29,600 | Latency back in 0.6 s; no timeout; 90 MiB. |

The wrong guess was that a refusal is cheap. With one request per read it needs the same system calls as a reply, a
round over 4,000 connections takes about 250 ms, and the leader refused whole rounds. That design also failed the
mixed-fault and maintenance campaigns on a starved machine, with 945 timeouts and 35,090 refused operations.

A refused request is retried rather than returned, because a duplicate of it may still execute. Only an unsent
operation fails with `QueueFull`. Its limit is per client process, so thousands of open-loop processes could still build
a large backlog; that was not measured.

Throughput rises under overload, because reads carry more requests. So the overload phase was itself the peak.

A second run of the chosen design, at a load average of 108 and after read coalescing and input prefetching were
added, missed: 28% of a peak of 28,500/s, and no recovery within 7 s, though with no timeout or election. The cause is
not established, so the 80% and 5 s targets were met in one run of two.

## Shedding is for open loops

With shedding on for every client, the large-directory test, a closed loop of 1,024 creates, failed with `QueueFull` as
soon as its leader fell briefly behind; a mount would have returned `EAGAIN`. A caller that waits for results needs no
shedding, so `Config::sheds_load` is off by default and the campaign workload turns it on.

## Release builds

The miss did not recur in five runs, all with seed 1. The guess that few cores alone cause it was wrong, so its cause
is still unknown.

| Code | Peak per second | Under overload | Recovery |
|---|---|---|---|
| 40443bb | 41,300 | 100% | 0.3 s |
| 2d91b75, every process on two cores | 19,700 | 100% | 2.3 s |
| 48472ba | 42,100 | 100% | 0.6 s |
| 7ece7d4 | 34,700 | 84% | 0.8 s |
| 7ece7d4 with the third rule below | 32,500 | 100% | 0.6 s |

## Shedding after failovers

One refusal limited a client process to 512 pending operations, which the backlog of an outage can exceed by itself.
A nightly shortened to 88 failovers, one run per row, so the machine's load confounds the comparison:

| A refusal starts shedding | Idle CPU | Refused operations | Verdict |
|---|---|---|---|
| Always (40443bb) | 1 to 29% | 5,461 | Pass |
| In the first 2 s with a leader, only above 8,192 pending (48472ba, chosen) | Not noted | 0 | Pass |
| The same, at 7ece7d4 | 6 to 33% | 18,435 | 98.7% offered |
| Only above 4,096 pending, at any time (not kept) | 1 to 9% | 20,978 | 98.3% offered |

So the problem is not solved. In the third run, one replica of shard 0 sent 16,943 refusals within a second; the history
does not record their reason. Whether the coalescing change of 7ece7d4 contributed was not isolated. The third rule
passed mixed-faults and maintenance with about half of the CPU idle, but it showed no gain here, and the p99 of the
overload campaign was 3.1 s instead of 0.5 to 0.8 s.

On two cores, the overload test once queued 77,000 `readdir` calls on one shared connection before shedding began, and
1,678 timed out. A client that sheds now also limits each shard to 32,768 pending operations, refusals or not.

## A subscriber that never reads

The steps of `tests/slow_clients.rs`, with 2,000 timed creates in the watched directory before and after 20 MB of unread
replies fill the subscriber's socket. Three runs of a dev build on a shared 32-core machine, in ms:

| | p50 | p99 | Maximum |
|---|---|---|---|
| Before | 1.61, 1.50, 1.44 | 9.2, 9.8, 9.9 | 22, 22, 22 |
| After | 1.62, 1.37, 1.49 | 9.5, 10.2, 9.9 | 26, 86, 101 |

The maxima are probably the first create, which waits while the server executes the subscriber's 400 listings.

## The backlog of a long outage

With 2,000 clients at 8,000 operations/s on one shard, a 10 s outage leaves about 79,000 operations pending. That is above
both the 8,192 that counted as an ordinary backlog and the limit of 32,768, so the first refusal cut the client process to
512, and every arrival was refused until the whole backlog had drained: 52,923 refusals, 70% of the load offered.

A fixed threshold cannot tell a long outage from an overload. The client now remembers how many operations were pending
when service returned, plus a margin for the reconnections, and leaves them out of both limits. That allowance only
shrinks, so a load that the shard cannot sustain still exceeds it, and it ends after half of the operation timeout. The
same campaign then had no refusal and no timeout, and the backlog drained in under 3 s (one run each, dev build, busy
32-core machine).

## The whole machine

`campaigns/machine-overload.toml` should keep 90% of the peak without timeouts or elections, and recover in 5 s. **It is missed.**
At `93ad7b1`, it had no verdict after about 80 s in three runs on an idle 32-core VM. The roofline is about 800,000 operations/s
at 40 µs each, less what the load processes spend on the 2 million arrivals per second.

The other runs are scaled down, one each, on a machine at a load average of 70 to 140, so they compare only roughly.

| Design | Shards, cores, offered | Most pending | Result |
|---|---|---|---|
| Shedding after refusals | 8, 6, 300,000/s | 81,000 | 100% of the peak, no timeout or election; slowest 11 s; no recovery |
| The same | 24, 12, 400,000/s | 588,000 | The 24 s of load took 61 s |
| Also shedding by latency, and dropping late arrivals | 24, 12, 400,000/s | 237,000 | 90% of the peak, no timeout, 34 elections; slowest 13 s; no recovery |

The fixed limit of 512 applies to each shard in each of 27 processes, and needs a refusal, which a server does not send for the first
three requests of a client. The load processes also fell behind their schedule and then kept offering the overload. Now a client whose
results are all slow limits itself to half a second of them, and a load process that keeps losing ground drops its due arrivals.
The two were measured only together.

`overload_factor` still used the configured rate, so a run could have passed although its load processes had dropped the whole
excess. It now subtracts the dropped arrivals. The factor of the last run above was computed without that, and may be too high.

What remains: one fast result resets the detection, and an election suspends it for half of the operation timeout. Replicas wait for
a core for longer than the maximum election timeout, which a higher scheduling priority than that of the load might prevent.

`fsync-freeze` on 8 cores of that machine, at `93ad7b1`, was starved for 71 s: 89,570 timeouts, 4 elections and an fsync recovery
of 20 s. Unwinding itself costs 1 to 2 µs per waiter, or 8 ms for 4,000.

On 8 cores of an idle VM, the campaign was shortened to one fault of each kind and a final phase of 3 s. In the second pair of runs, the VM waited 79 to
90 s for its host's CPUs.

| With 3,900 to 4,000 waiters | `4fa8b89` | `0a37ad1` |
|---|---|---|
| Slowest fsync recovery, ms | 396, 466, 343 | 236, 294, 170 |
| Spurious elections | 0, 0, 0 | 0, 1, 0 |
| Verdict | `pass`, `inconclusive` (p99 ratio), `pass` | `inconclusive` twice, `pass` |

The two later `inconclusive` runs missed `max_server_thread_growth = 0` by 5, which is the number of I/O and search threads.
