# The checker

## Problem

A nightly has about 8 million operations. Renames join every key range, so a search for a linearization cannot be
partitioned, and a false verdict costs as much as a missed one.

## Design

The committed logs serve as a witness that is verified by re-execution. Three choices followed, made by reasoning;
only the chosen side of each was built.

| Question | Rejected | Chosen |
|---|---|---|
| A read is reported long after its position | A multi-version model, with a version chain per record and per readdir range | One version. The model waits until no pending read can be placed earlier, so it lags by the slowest operation |
| Two shards may apply transactions in opposite orders | One global order with an edge between neighbouring entries, which has cycles in correct runs | Evaluate at the decision, apply each part at its resolution, and verify that nothing in between conflicts |
| An early release is harmless unless a crash follows | Waiting for the crash | Audit every message against flush completions at send time |

The last choice matters most. In 60 simulated seeds each:

| Mutant | Seeds caught at send time | Seeds in which a crash made it lose data or split a transaction |
|---|---|---|
| `unflushed-vote` | 48 | 0 |
| `hop-checks-executed-lsn` | 45 | 4 |
| `early-vote` | 60 | 26 |
| `acknowledge-before-flush` | 48 | 27 |

The model was written from `docs/semantics.md` without reading the server. The two agreed at the first attempt on
900,000 random calls (`crates/sim/tests/semantics.rs` with seeds 0 to 299).

## False and missed verdicts

| Symptom | Wrong assumption | Fix |
|---|---|---|
| `client-order` in most seeds | A read's position follows its client's provisional mutation. It follows only what the read observed | Compare the objects read with those written |
| `no-result` in 6 of 2,200 seeds | Nothing is pending at the end. Clients renew watches until they stop | Require 3 s without faults |
| `link-count` when a run ended between a decision and its resolution | A drained log means a consistent namespace | Report a gap |
| `unflushed-claim`, offline only | Timestamps order two streams. A disk can be replaced in the nanosecond of its server's last message | Keep the old log until the next one starts |
| 397,000 `unexplained-timeout` on a machine at load 145 | The harness always gets CPU time | A gap if the load ran behind its schedule |
| `unreachable-state` missed in incomplete runs | Nothing after the end of the shortest stream is reliable. A disk's stream ends at its crash | Always keep rules that need no other record |
| One overwritten log entry broke six rules | More reports help | Stop re-execution at the first mutation that it cannot reproduce |

`crates/sim/tests/distorted_histories.rs` found the fourth. It skews each machine's clock by up to 5 ms, removes the
disk streams, and cuts off one machine; seeds 0 to 199 now pass.

## Speed: a pipeline

The input was a simulated nightly of 571,000 operations, on 32 shared AMD EPYC cores. At a load average of 85, differences below about
30% are noise. Each cell lists three alternating runs.

| Version | 1 thread | 6 threads |
|---|---|---|
| Shards in parallel, stages in sequence | 5.3, 6.2, 4.9 s | 5.6, 6.2, 4.6 s |
| Reading, routing and shards overlap | 7.1, 7.2, 6.4 s | 3.1, 5.5, 3.8 s |
| The same with re-execution on one thread | | 3.6, 6.0, 3.7 s |
| Overlapping, and no tombstones for records that were never initial (built without LTO) | 5.5, 4.8, 4.6 s | |

At a load average of 120 the same comparison showed no gain from threads at all.

The guess was that the model would dominate, so that parallel shards would suffice. The profile is flat instead:
re-execution 30%, decoding and merging 24%, routing 21%, audits and scans 16%. About 3% of operations cross shards, so
by estimate a shard executes some 15 operations before it waits for another. With 16 shards such a round is too short to
pay for waking threads. Rounds were parallel from 64 shards on.

That gave about 1 million records/s, whatever the number of threads.

## Speed: partitions

The goals were 800,000 operations/s on 32 cores and 1,000,000 on an 8-core controller. The profile has no function above
11%, and its top entries are the first accesses to cold data. The roofline is therefore set by parallelism: at about
7 µs of CPU per operation, 8 cores give 1.1 million operations/s, and no sequential stage may take over 1 µs.

The input is a real run of 1.9 million operations at 250,000/s, seed 1. Each time is one run on the same machine, at a
load average of 70 to 150; differences below 15% are noise.

| Change, each on top of the previous | 8 threads | 16 threads |
|---|---|---|
| The pipeline above | 11.7 s | |
| Streams are decoded and replicas audited in parallel, in windows of 32 ms | 10.9 s | |
| Only the participants of a decision synchronize, at its recorded time | 6.9 s | 6.3 s |
| The router does not read what it passes on, and runs up to 32 windows ahead | | 6.2 s |
| Decoding and re-execution have separate thread pools | 5.5 s | 4.4 s |
| The model finds names by hash; the last shard to arrive keeps the thread | | 4.4 s |
| One table of pending operations instead of one per client | 4.4 s | 4.6 s |
| Participants synchronize where a plan says | 3.8 s | 3.5 s |

The guess was again wrong: the merge was not the limit, re-execution was. Recorded times are a poor schedule, because a
group commit gives many entries one time, and their partners wait for the whole group. The plan advances every shard by
one entry per tick instead. Locks would need no plan, but a failing history could then get different reports.

| Tried and dropped | Result |
|---|---|
| The old rounds, in parallel on 16 shards | 9.3 s on 8 threads, 10.5 s on 16 |
| Loading the next requests and inodes ahead of their evaluation | 3.2 and 3.9 s against 3.6 and 3.7 s |
| Windows of 8 ms, to stay in the cache | 3.7 and 3.9 s against the same |
| A plan in which busier shards advance faster | 3.9, 3.3, 3.6 s against 4.2, 3.7, 3.5 s |

The last three rows, and these alternating runs, use the inputs of `docs/performance.md`:

| Input | Before | After |
|---|---|---|
| 16 shards, 1 thread | 16.1, 18.1, 16.7 s | 14.5, 13.6, 18.0 s |
| 16 shards, 8 threads | 10.7, 10.4, 10.0 s; 0.6 GB | 3.7, 3.9, 3.9 s; 1.1 GB |
| 256 shards, 8 threads | 9.2, 13.0, 10.5 s | 3.5, 4.0, 4.4 s |
| A real nightly cut to 240 failovers, 8 threads | 37.6 s; 61 s of CPU | 15.4 s; 59 s of CPU |

Both goals are missed, and the CPU per operation has hardly changed. With 16 skewed shards re-execution takes 1.1 to
1.4 µs per operation on 4 or on 8 threads, probably because the most popular shard is its critical path. The router
takes 0.8 to 1 µs. It stays sequential because a lock wait passes fault exposure from one client to another.

## Checking on the agents

| Option | For | Against |
|---|---|---|
| Agents audit their own replicas (chosen) | It needs one clock and no other machine, and consumes most records | Re-execution stays on the controller |
| Agents re-execute whole shards (not built) | The controller does almost nothing | Each transaction would need a round trip between agents, and each load agent a stream to every shard |

An agent cannot tell whether the committed log contradicts a position that it has not applied itself, or whether an
early reply answered a read. It passes those messages on with their evidence. Downloads also copy events undecoded now.
Only both changes together with the partitions were measured: with six agents on one machine, the controller's CPU
until the end of a load of 642,000 operations fell from 10.9, 10.6 and 9.7 s to 6.8, 6.6 and 6.7 s. The audit streams
have 11 MB, the streams that they replace 29 MB, and the clients' 41 MB. Eight such cores would follow at most
770,000 operations/s. Going beyond that needs the second option, or a larger controller.

## Growth in a soak

Live heap in MiB while checking a simulated `campaigns/soak.toml`, seed 1:

| Minute | Model | Changed inodes | Notices | Disk traces | Router and report | Rest |
|---|---|---|---|---|---|---|
| 17 | 33.6 | 87,000 | 2.7 | 13.8 | 4.5 | 7.4 |
| 38 | 39.2 | 134,000 | 10.4 | 15.2 | 7.3 | 7.8 |
| 59 | 71.6 | 170,000 | 22.2 | 16.1 | 7.6 | 7.7 |

The guess was finished requests or old terms, but after 15 minutes only 22 lost mutations and one prepare were left.
The model grows because the namespace does: 51,000 created inodes still exist at the end, and `setattr` keeps reaching other
initial files. Its tables double. The notice audit kept the names of deleted files, and now keeps 24 bytes per change;
the table predates that change.
