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
| Executors on the agents, exchanging values | Not built then; see [distributed-checker.md](distributed-checker.md). A decision needs several round trips unless the history records the locked values, and each load process would need a stream to every shard |

Executors now exchange a vote and a commit and never change each other. A vote still lends a read-only view of its shard's
model, so they must share a process.

## Measurements

Both inputs are those of `journal/release-measurements.md`. Old (4fa8b89) and new ran alternately with `--jobs 8`, on 32 shared cores at a load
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

## The peak in the final checks

On 1,000 machines the checker needed 10 GB and 80 s after a load of 20 million operations. All replicas write their scans within
a few windows of history time, and up to ten windows are in the pipeline. So every changed record was decoded and queued three
times before the first was compared.

The inputs are 15 s of the nightly's load with 60 leader power losses. *Healthy* is simulated, with 2 million files and 1.20
million operations. *Overloaded* is a real run on a starved machine, with 10 million files, 1.26 million operations and a median
latency of 0.5 s. The builds are release builds without link-time optimization, on one thread of a shared 32-core AMD EPYC at a
load average of 100 to 170. Each figure is from one run. Equal builds differed by up to 12% in CPU time, so only memory is precise.

| Change | Healthy | Overloaded | Result |
|---|---|---|---|
| Before | 472 MiB, 14.5 s | 632 MiB, 27.6 s | |
| At most 16,384 scan records per window, and inodes without their empty fields | 202 MiB, 15.5 s | 614 MiB, 22.2 s | Kept. The two were measured only together |
| Also deferral after 500 ms instead of 100 | 197 MiB, 14.9 s | 601 MiB, 20.3 s | Dropped: within the noise |
| Also windows of 8 ms instead of 32 | 189 MiB, 14.9 s | 606 MiB, 28.1 s | Dropped |
| Also boxed deferred calls that keep their observers | Not run | 585 MiB, 22.4 s | Kept |
| That, and separate access tables for reads and writes | Not run | 587 MiB, 25.0 s | Dropped |

With four threads on the healthy input, three simultaneous pairs of runs gave 536 to 547 MiB and 14.7 to 16.7 s of CPU before,
and 287 to 302 MiB and 14.3 to 15.2 s after. The run on 1,000 machines was not repeated for this entry.

## CPU time

The profile of the healthy input is flat. No function has more than 7%, and the largest are the allocator, `memmove` and the
lookup of an inode, which suggests cache misses. The machine has no hardware counters to confirm that.

| Stage | Healthy | Overloaded |
|---|---|---|
| Decoding and send-time audits | 36% | 20% |
| Client lanes and router | 14% | 12% |
| Inboxes of the shards | 11% | 28% |
| Re-execution | 36% | 37% |

Deferred reads take about 30% of the overloaded input, within the last two rows.

## History size

The real run has 149 MiB of history, about 120 bytes per operation: 79 MiB for clients, 42 for servers, 19 for scans and 11 for
disks. Compressing one whole client stream instead of its 64 KiB blocks saves 6% at zstd level 1, 20% at level 3 and 30% at level
9. For two server streams, level 3 saves 5 to 8%. The load processes would pay for that in CPU time, so the format is unchanged.
Digests in place of attributes would save more, but `explain` could no longer show which field is wrong. The base images of that
run took 589 MiB.

## Not solved

- CPU time per operation has not fallen: 1,000,000 operations/s need about 9 busy cores on the controller. Running the client
  lanes on the agents would remove at most their 14%, because the shards still need every call and result.
- The model grows with the namespace until its first spill after 3 minutes.
- A shard's access table grows while one of its prepares is unresolved, and deferred reads grow with the backlog.
