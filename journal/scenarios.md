# The scenario language

The problem: Lustre-style recovery tests fix one interleaving ("drop this reply, then fail that server"). The same file
has to produce that interleaving on virtual time and on real processes.

| Question | Rejected, and why | Chosen |
|---|---|---|
| Format | TOML, like campaigns, or the JSON lines of `fs batch`: a step needs a table or an object, and a scenario is read as a sequence. | `SUBJECT: COMMAND`, split like a shell line. Faults use the parser of `flushline fault`. |
| Paths | The client library's resolver: it is async, so it does not run in the simulator, and its lookups would meet the fault that is meant for the mutation. | Mutations resolve paths from earlier results. Reads look up everything, so checks never rest on that cache. |
| A `barrier` that behaves like Lustre's | It reports success for discarded writes, which the `barrier` promise forbids. | `stall-flush` with `--async`, or `&` and `join`. |
| Ordering | Sleeps alone: a duration that suffices in the simulator need not on a busy machine. | `wait` on replica statuses. Sleeps remain where no status shows the event, such as a write reaching a stalled disk. |
| Clients | One client core for all: they would share their knowledge of the leader, and no client could still trust a deposed one. | One core each. |

Only the chosen options were built.

## What the mutants showed

The first 558 cases passed on both drivers, which says little until they are seen to fail. Running the files (without the
two largest) against all 23 mutants left two undetected:

- `waiter-leaks-lock` passed the scenario written for it. The scenario killed the waiter after `pending`, 300 ms in. By
  then the holder is overdue (100 ms) and its waiters hold no queue position, so there was nothing to leak. It now has a
  row for each side of that threshold.
- `stale-read` had no scenario. The one added pauses the partitioned leader, so that it gets the read before its timers run.

The delayed resend had no mutant, so `late-copy-executes` was added. The embedded campaign detects it in 11 of seeds 0..200.

With one replica, `stale-log-tail` is reported only under `liveness`. The scenario got rows with three replicas, where it
is reported under `durability`.

No scenario found a bug in the service: 584 cases passed with each of seeds 0 to 100 in the simulator, and with seed 0 on
processes.
