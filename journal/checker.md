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

The model was written from `docs/spec/semantics.md` without reading the server. The two agreed at the first attempt on
900,000 random calls (`crates/testing/sim/tests/semantics.rs` with seeds 0 to 299).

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

`crates/testing/sim/tests/distorted_histories.rs` found the fourth. It skews each machine's clock by up to 5 ms, removes the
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

The last three rows, and these alternating runs, use the inputs of `journal/release-measurements.md`:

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

The controller's anonymous resident memory grew from 138 MiB at minute 20 to 187 MiB at minute 59. The first guess was
finished requests or old terms, but after 15 minutes only 22 lost mutations and one prepare were left. The model grows
because the namespace does: 51,000 created inodes still exist at the end, and `setattr` keeps reaching other initial files.
The notice audit once kept the names of deleted files too: 22 MiB at minute 59, against 5.8 with digests.

Live heap in MiB while checking a simulated `campaigns/soak.toml`, seed 1, measured by dropping one part at a time. The
machine had 32 shared AMD EPYC cores.

| Part | Before: minute 10 | 20 | 59 | After: minute 10 | 20 | 59 | Change |
|---|---|---|---|---|---|---|---|
| Model | 18.6 | 35.5 | 72.1 | 9.1 | 9.4 | 5.0 | Spilled; the rest varies with the time since a spill |
| Notices | 0.2 | 1.6 | 5.8 | 0.3 | 0.4 | 0.3 | Spilled, which also removed the limit of 65,536 changes |
| Sector maps | 10.3 | 13.1 | 14.2 | 2.9 | 3.0 | 2.8 | Spilled |
| Faulted mutations | 1.1 | 2.7 | 4.3 | 0.3 | 0.3 | 0.1 | A generation also ends after 60 s |
| Timeline, faults, crashes, terms, sessions | 4.3 | 4.7 | 5.9 | 4.3 | 4.7 | 5.9 | None |
| Everything, mean of the minute | 41.1 | 64.7 | 110.5 | 23.5 | 25.0 | 26.6 | |

| Option | Result |
|---|---|
| Spill only records that were not touched for some minutes | Not built: it needs a time per record. Spilling everything rewrites a popular record once per 20 s |
| redb with `Durability::None` | Rejected from its source: it keeps the number of each page that is not durable. Commits are durable instead, on a backend whose flush does nothing |
| One file for all tables | Not built: writers would take turns, and an idle table's snapshot would pin every replaced page |
| Fixed caches of 32 to 256 KiB | 232 s for the hour, against 115 s without spills. The cache has 131 stripes, and a page that enters an empty stripe evicts itself |
| A cache as large as the table's first spill (chosen) | 173 and 194 s, for 2 MiB more heap. These are single runs at load averages of 25 to 75 |
| A lazy merge of the three layers of a directory | Twice the profile samples of a listing, also without a spill. Each layer now builds a page, and an unused layer is skipped |

`flushline check --jobs 8` on a real history of 1.8 million operations, which never spills, took 4.13, 3.67, 3.84, 3.80 and
3.62 s before and 3.95, 3.84, 3.95, 3.74 and 3.71 s after, alternately. The first comparison showed 7% more CPU time, but
only the old binary had LTO; with equal builds it is 2%. Spills every 5 s raise the time from 4.1 to 9.4 s.

A nightly at 50,000 operations/s for 300 s passed, and its checker was at most 8 s behind. The first spill did not change
the clients' p99. It rose to 1.8 s a minute later, while other work overloaded the machine; the two causes were not separated.

### Huge pages

A flat heap was not enough. Anonymous resident MiB of the controller in real soaks, as the mean of each minute:

| Minute | 5 | 10 | 15 | 20 | 25 | 30 | 45 |
|---|---|---|---|---|---|---|---|
| Before | 93 | 105 | 120 | 155 | 153 | | |
| Spills | 68 | 71 | 90 | 90 | 91 | 91 | 88 |
| Spills, second run | 66 | 66 | 88 | 81 | 77 | 80 | |
| Spills, `MIMALLOC_ALLOW_THP=0` | 36 | 39 | 39 | 42 | 43 | 42 | |
| Spills, huge pages disabled when the live check starts | 50 | 52 | 53 | 53 | 56 | | |

In the second run the step of 20 MiB came with a rise of `AnonHugePages` from 15 to 51 MiB, and the run without huge pages,
at the same time, had none. A long run now disables them at its start, for every local process, which resembles the
row with the environment variable. Without huge pages `flushline check`
needs about 8% more CPU time, so short campaigns keep them.

### Not solved

The final checks still take memory per changed record: each scan remembers the keys that it reported, and the tree check
counts names. The peak heap is 123 MiB after a real 25 minutes, against 142 before. After the simulated hour, whose scans
all fall into one window, it is 361 MiB against 445.
