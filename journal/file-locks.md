# File locks

[The manual](../docs/spec/file-locks.md) has the promises and the operations.

## The problem

The mount refused locks unless `--local-locks` declared them local, and two machines could then corrupt one database.
A lock must survive a failover, end with its client, and not reach the next holder while a power loss can undo what the previous one did.

## Options

All were compared on paper.

| Question | Option | Result |
|---|---|---|
| Where is a lock? | In the leader's memory, reclaimed by its holder after a failover | A new leader must refuse all locks until the slowest holder has answered. |
| | In the log (chosen) | A lock and an unlock each wait for a flush, and a failover needs nothing. |
| Who owns it? | A client and the kernel's owner number | Evictions, expiry, backups and unlinked files each need a further index and rule. |
| | An open handle (chosen) | The reclaiming of handles already has those rules. The mount opens one handle for each file, owner and family. |
| How is it stored? | One record for each file | Each of 4,000 shared holders rewrites the locks of all others. |
| | One record for each handle | A conflict test scans the tombstones of all recent holders. |
| | 64 records for each file, by client id (chosen) | The number of keys is bounded, and a write has a 64th of the locks. |
| How does a client wait? | In a queue on the leader | It is fair, but the queue must be replicated, and a cancellation races with its grant. |
| | With a read that returns once no lock conflicts, and then a new attempt (chosen) | The leader stores nothing, and a signal cancels only a read. There is no fairness. A mount has at most four such reads, so that they leave it credits; further waiters poll. |

## What the mount's tests found

- The kernel gives an `flock` and an open file description lock of one open file the same owner. Without the family in the key, one close released the wrong lock.
- An invalidation of the kernel's pages, sent while the table of holders was locked, waited for a read that needed that table.

The test that expected `ENOLCK` without `--local-locks` went with the option.

## Measurements

`scripts/measure-changelog-and-locks` gave these medians and ranges in six runs on 32 idle cores, with one shard of three replicas and two mounts with a data directory.

| Measurement | Milliseconds |
|---|---|
| `flock` and its release, by one process | 5.0 (4.8 to 5.2) |
| The same by 16 processes on one file, for each handover | 3.1 (2.8 to 3.2) |
| A SQLite commit, on alternating mounts | 29.5 (28.9 to 30.8) |

The kernel releases a process's locks with a `FLUSH` request, so each `close` on the mount now costs one more round trip to the mount's process. It reaches a server only if that process has locks.

A leader's `close` reads the handle's record once more, to find out whether it has locks. For a load of only opens and closes that is 2.5% more instructions
(2,166.8 M and 2,221.7 M, by the method of [the changelog](changelog.md#measurements)), and for the nightly's mix at most 0.06%.

Two mounts that wrote one SQLite database kept all 274 committed rows across 20 power losses (`FLUSHLINE_POWER_LOSS_COUNT=20`, `tests/mount/file_locks.rs`).
