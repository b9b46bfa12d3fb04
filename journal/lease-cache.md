# The lease cache

[Leases](leases.md) has the protocol. This entry covers the client's side and the mount.

## Options

| Question | Option | Result |
|---|---|---|
| Who owns the cache? | The I/O thread | Each of the 19 FUSE requests of a `stat` would wake that thread and wait for it. Rejected on paper. |
| | The core, behind a mutex that any thread takes (chosen) | A hit reads one clock and takes one lock. The simulator and the load generator call the same cache through `ClientCore::read_cache`. |
| Who shares it? | The sessions of a connection group (chosen) | That is a process, or one isolated client of a load. It is created at the first read, and has state only for the shards that it has asked. |
| When does it renew? | On a timer | 40,000 idle clients would renew forever, and every failover would find holders. |
| | At a hit in the last second of a lease (chosen) | An idle cache is silent. Its next read misses once on each shard, and that grant renews everything. |
| Which reads ask for `Existence`? | All of a mount | Each holder would keep its record after a lapse, and an unlink beside a dead reader would pin the file. |
| | Those within 2 s after an open (chosen) | The first open of a file that a listing has cached takes one read. |
| Who holds the handle of a long open? | The holder's own session | `cluster evict` of the mount would not release it. |
| | The opener's session, one for all its opens of the inode (chosen) | An eviction and a keepalive work as before. |
| Who acknowledges a new term? | Every holder that has asked within 60 s | With 30% of the nightly's faults, the clients sent 49,000 `statfs` for leases, 2.3% of their operations. |
| | Unless the shard has saved a mutation from 5 s after its last request (chosen) | The removal of its record is then saved too. A holder that may have `Existence` always answers. A wrong guess delays a writer, and makes nothing stale. |
| Does a single `fs stat` ask? | Yes, and returns the leases | It logs markers and a record on each shard of its path, and waits for one more round trip, without any hit. |
| | Only a command with several paths (chosen) | |
| Do leases replace the `PathCache`? | No | It predicts the steps after the first miss, so a path after a lapse still takes one round trip and not one for each shard. Those steps bypass the lease cache, because only a leader's `is_unchanged` orders them. |

One review on paper found a stale read in the rules for own changes. A grant's `Name` record counted as a new lease on the directory, although the
record with its attributes had been refused because of another own change. Names now count only after their grant's own `Inode` record was accepted.

The simulator found a second one, in 2 of 1,000 seeds with `load.leases = "always"`. The grant for an own `setxattr` of a directory lacked its contents, and the cache
then kept the old inode, because such a record may precede an own create. It now drops the contents instead if the inode itself is suspended. The model has neither bug, because its objects share no record.

## The mount

`--cache-timeout` is removed, with `READDIRPLUS` and every branch that guessed which requests a caching kernel had omitted. It made a warm `stat` a call without any FUSE
request, which leases cannot match, but it showed stale results. The relocation of moved directories remains. A recall announces a move only while the mount holds that lease,
so a lapse, a failover, a backoff and `--no-leases` would still need all of it.

## What stands in the way

- **A young object gets no lease.** For 2 s after another client's change, each call on it is a request. An `ls -l` of 1,000 files directly after their import sent 8,209 reads, and
  2 s later none. A lower age for the mount would end the promise that a busy directory never waits for its readers.
- **Mutations wait for their flush,** where ceph-fuse replies before it. `cp -a` makes three for each file.
