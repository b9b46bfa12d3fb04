# Repairing damaged key ranges

A bad block used to make a replica erase its disk once two peers reported that they had data. One flipped bit on each of
two replicas, or one flipped bit and a `replace-replica`, therefore stopped a shard in which every record had a good
copy. A read error ended the process at every start.

## Options

| Option | Result |
|---|---|
| Fetch the same block from a peer | Not built. Replicas checkpoint and compact independently, so no peer has that block. |
| Hold the peer's range in memory and rewrite the tables that overlap it | Not built. One block of a small run can span the whole key space, which is 12 GB at full size. |
| Stream the range into a new run, with stored holes in all older runs and a stored position before which it is not served | Not built. Every read and compaction would have to honor the holes, and the range needs its space twice. |
| Compare the peer's range with the local tree without the block, and write only the differences | Built. The differences are at most the content of the lost block, and the manifest needs only two short lists. |

Three flipped bits in 3,000 symlinks, one on each replica, are repaired by one `fsck`. In a test on files, the repair of
one block took 3 ms from its detection.

## What the design had to get right

- A page describes one position, while entries keep being applied. Pinning the tree for each page would rotate a
  memtable each time. Entries are blind writes, so it suffices to skip the keys written since the request.
- Dropping blocks one by one is wrong. If a newer block with a tombstone and an older one with the record are both
  unreadable, the comparison sees no difference. Dropping the newer one revives the record as soon as the older one
  reads again. Blocks with overlapping ranges are dropped together.
- For the same reason, new damage aborts the running compaction, which may hold the block's records in its builder.
- The first version dropped a block only after a checkpoint of its corrections. On a full disk that checkpoint needs a
  compaction, which the damaged block prevents. The block is now dropped at once, and the manifest marks its range until
  the checkpoint.
- The running comparison repairs a divergence, and so would hide a bug from the final scan. It records an event, which
  the checker treats as a violation. That is also how most seeds detect the repair mutants.

| Mutant | Simulator seeds of 0 to 199 that detect it |
|---|---|
| The repair keeps keys that the peer lacks | 13 |
| It accepts a page from below the applied position | 3. The mutant now also overwrites the keys written since the request, which more seeds detect. |
| It uses a page before that position is applied | 0. The error is confined to a follower and ends when that catches up, so this mutant was removed. The store's randomized test did detect it. |

A test that damaged the same block on all three running replicas expected `fsck` to fail. It passed instead: the first
replica to scrub was repaired from its peers' block caches.

## The log

Most bytes of a small replica are log, and any bad frame made the disk unusable. Recovery now falls back to the start of
the checkpoint, and an idle store takes a checkpoint. In later frames, recovery corrects one flipped bit by
trying each against the 64-bit checksum. Repairing frames from peers that are themselves damaged was not built, so other
damage to the last 4 MiB of the log on a majority still needs an operator.

## Scans over tombstones

A directory page is read from one state, so a cache miss restarted it. After 2 million unlinks and a restart, `ls`
spun until its timeout. A cursor in the request would miss a name created behind it. So the store remembers the ranges
in which an interrupted scan found only tombstones, and each put splits them. That `ls` now takes 0.22 s, and the
longest loop iteration 12 ms, on a loaded 32-core machine and without a release build.

Compacting whenever the store is idle and has tombstones would rewrite 12 GB for one unlink. The idle time that a purge
requires is instead the tree's size divided by the deleted bytes, in seconds.
