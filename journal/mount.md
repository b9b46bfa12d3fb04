# The mount

## Problem

Shell tools must ride through failovers, and a second mount must never see half of a rename. Figures are from a shared
32-core machine at a load average of 55 to 90. Options without figures were rejected on paper.

## Concurrency

A thread per request stalls the whole mount once every thread waits for one failed shard. Each request is instead a task
that continues on the client's I/O thread and replies from there. The mount has a constant thread count and no runtime.

## Caching

With no caching, each path component costs two FUSE requests and three round trips. Even cached directory attributes would
show half of a rename, through the two directories' sizes. So caching is off unless `--cache-timeout` is given. Three
alternating runs of `flushline bench create lookup --interface mount --count 1000 --directories 8`, per second:

| | Creates | Lookups |
|---|---|---|
| Default | 359, 472, 550 | 1,303, 1,916, 1,251 |
| `--cache-timeout 1` | 699, 1,032, 1,153 | 22,351, 198,959, 64,572 (mostly kernel hits) |

There is no async mount. One session serves all processes and reports each loss once, so one process's fsync could
succeed after another's had consumed the report of its lost create.

## Permissions

The server alone cannot check the opening of a FIFO, which never reaches FUSE. The kernel alone checks attributes that may
have changed by the time of the mutation. Both check.

## Files that another client replaces

The kernel looks up a name and then asks about the inode, which a rename may have deleted in between. `ENOENT` would be a
wrong answer for a name that always existed, so the mount says `ESTALE`, and the kernel resolves the path again. It does
so only once: against a mount that replaced the file continuously, 1 of 1,548 stats failed. The mount now keeps the last
attributes of each inode that the kernel refers to, and reports a deleted one with no links. Then 0 of 5,019 stats
failed, but 6 of 3,576 opens still lost the race twice. Closing that gap needs an open by name in the protocol.

## pjdfstest

The first run failed only the 7 cases that write data. Enabling `utimensat` and a secondary filesystem gave 365 passes.
With remounts allowed, 7 of the 13 read-only cases failed with a busy mountpoint. The first suspect was a pending FUSE
release, but pjdfstest itself holds a leaked writable descriptor from one of its `open` cases on. Run alone, all 13 pass.
