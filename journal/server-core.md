# One server core, and re-execution

Load shedding ran only in processes, history recording was written once per driver, and only a server under test split
its batches. `ServerCore` now holds all three behind the serializable `ServerInput`. The change added 613 lines and
removed 483, so it missed the aim of a net reduction: the device trait, the event sink and the new setting cost more than
the removed copies.

Injected network faults stay outside the core. In the core, a delayed message would die with its sender's process, and
the simulator would lose the messages that arrive after a restart.

## Reaching 10,000 pending writes

| Option | Result |
|---|---|
| No batch limit | `flush-window` is `inconclusive` with at most 5,539 pending writes (one run, seed 1, load average 20). |
| Split batches in production too while a flush is overdue | Not built. It would cost throughput exactly when a disk is slow. |
| **A store setting, `batch_mutations`** | `pass` in 26 s with 10,000 pending writes (one run, seed 1). |

We first put the setting into `flush-window.toml`. A copy of the released file then became inconclusive, so a campaign
with a `pending_writes` fault now defaults it to 1.

Reading clients every 9 ms broke it again, because the log has one write in flight, and so a batch makes at most two. A stall of 4 s left 928
pending writes, against 3,821 at `16b26a0`, and one of seven attempts reached 10,000. The reduced test has too little load to start the
batching. With `batch_mutations = 1` a server now reads each request at once, and the campaign passed in 21 s (one run, seed 1).

## The cost of recording inputs

Four shards, 1,000 clients, 20,000 operations/s and 8 failovers, with a development build on a shared 32-core machine at a
load average of 50. The runs alternated.

| Seed | Server CPU per operation | With `--record-inputs` | History | Inputs |
|---|---|---|---|---|
| 1 | 99 µs | 107 µs | 15 MB | 99 MB |
| 2 | 92 µs | 96 µs | 15 MB | 103 MB |
| 3 | 81 µs | 95 µs | 15 MB | 103 MB |

That is 4 to 18% more CPU time and eight times the output, so recording is off by default. The 12 replicas of one run
were re-executed in 0.5 s. So were, identically, all 120 replicas of a 40-shard run with 22 faults, and the 9 of a run with
the mutant `early-sync-reply`. A whole nightly has not been recorded.
