# A checker that does not wait for slow operations

## Problem

The model has one version, so a shard's re-execution waited for its oldest pending operation, and transactions passed that
wait on to every other shard. All later operations stayed in memory: 11 GB on 1,000 machines. The router also followed all
clients on one thread.

## Options

| Option | Result |
|---|---|
| Keep old versions back to the oldest pending read | Not built: memory would still grow with that read's age |
| Defer an operation after 100 ms, and evaluate a deferred read again whenever what it observed changes | Chosen. Equal calls share their results, so waiters on one directory cost as much as one |
| Lanes of load processes for the client checks | Chosen. A window's invocations are registered first, so lock waits can still pass fault exposure between lanes |
| Executors on the agents, exchanging values | Not built. A decision needs several round trips unless the history records the locked values, and each load process would need a stream to every shard |

Executors now exchange a vote and a commit and never change each other. A vote still lends a read-only view of its shard's
model, so they must share a process.

## Measurements

Both inputs are those of `docs/performance.md`. Old (4fa8b89) and new ran alternately with `--jobs 8`, on 32 shared cores at a load
average of 55 to 60.

| Input | Build | Wall time | CPU time | Peak resident memory |
|---|---|---|---|---|
| 64 shards, one stalled for 12 s | Old | 9.1, 10.9, 12.6 s | 31.6, 27.4, 26.7 s | 1.59 to 1.79 GB |
| 64 shards, one stalled for 12 s | New | 8.5, 13.6, 12.9 s | 29.6, 27.6, 28.7 s | 1.18 to 1.22 GB |
| 16 shards at 800,000 operations/s | Old | 6.3, 3.6, 4.4 s | 17.5, 16.4, 17.1 s | 1.36 to 1.55 GB |
| 16 shards at 800,000 operations/s | New | 6.2, 4.2, 4.3 s | 17.5, 18.2, 17.4 s | 1.06 to 1.09 GB |

- With deferral and lanes, anonymous memory at the end of the stall fell from about 1,470 MiB to about 540 MiB, in one run each.
  The new peak is in the final checks.
- Queueing 4 windows between the stages instead of 32, with smaller scan keys, took the second input from 1.7 to 1.0 GB and cost
  about 17% of wall time. The limit is now 8.
- Lanes left about 0.5% of a one-thread profile in the sequential router, against 12% for router and lanes together. They gave no
  measurable gain in wall time on this machine.

A first comparison showed 30% more CPU time. The cause was the build: only the old binary had link-time optimization.

## Not solved

The model still grows with the namespace until its first spill after 3 minutes. A shard's access table grows while one of its
prepares is unresolved. At about 9 µs per operation, 1,000,000 operations/s need 9 busy cores on the controller.
