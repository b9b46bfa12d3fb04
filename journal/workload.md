# Conflicts without shared state

## Problem

Clients in different processes, later on different machines, must conflict and see each other's files, yet most
operations must succeed, or the run tests little but `ENOENT`.

## Options

- Private names per client: everything succeeds and no client depends on another, so `dependency` is never tested.
- A fixed set of names per directory, chosen blindly: with 11% creates and 6% unlinks a hot directory settles at 65%
  occupancy, so 65% of creates and 35% of unlinks fail, and in cold directories nearly every unlink does.
- Chosen: both. A process tracks what its clients created and hands it to any of its clients, a quarter of the time
  among the newest eight, which are often unsaved. Another 3% of operations use two contended names per directory. In the
  generator's test more than 90% of every kind succeed, and two generators use each other's files.

Latency was first planned as histograms in the workload. Whether an operation is healthy depends on lock waits and on
fault intervals, which a client must not be told, so each operation carries its scheduled time into the history and the
checker computes all latencies.

## The embedded campaign and the mutants

The first embedded campaign had each of the nightly's faults once to three times. Detections in six seeds on real processes:

| Mutant | First campaign | Change | After |
|---|---|---|---|
| `abort-on-timeout` | 3 | Three shard losses at `transaction.decision-saved`, and twice the renames | 6 |
| `success-while-frozen` | 0 | More fsyncs, and three leader freezes after a flush stall | 4 |
| | | The stall and the freeze on the whole shard | 6 |

The middle step was a wrong guess: while only the leader's disk stalls, its two followers still save every entry, so few
fsyncs wait.

A run that stopped because a shard never recovered first declared its history incomplete. That made the checker discard
the cause: in 3 of 12 runs of `reordered-overwrite` it reported only `liveness`. No record is missing in that case, so the
run now ends its clients as dead instead, and 6 of 6 runs name `reachability`.
