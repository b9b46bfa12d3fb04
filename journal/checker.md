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

## Speed

The input and the machine are those of `docs/performance.md`. At its load average of 85, differences below about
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
pay for waking threads. Rounds are now parallel from 64 shards on; that threshold is not measured.

The target of millions of records/s per core is missed: it is about 1 million. That covers 80,000 operations/s on one
core, but not 1,000,000, where the merge and the router, each one thread, would need about 2 s per second. Next steps:
shrink the records, since copying takes 17%; decode streams in parallel; partition the router by client.
