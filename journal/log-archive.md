# Keeping the log for a member that lags

## The problem

The ring holds 64 MiB, and 16 MiB of it are retained for followers. A create logs about 200 bytes, so at 800,000 creates/s a follower
that pauses for 0.1 s needs a snapshot. The entries after that snapshot were kept in memory, up to 256 MiB, which is under 2 s of that
load. A follower that paused for 2 s at 105,000 creates/s began three snapshots in 60 s, and did not catch up (HANG-90).

## Options

| Option | Why not, or why |
|---|---|
| A larger ring | Its size is fixed when a disk is formatted, so existing disks would gain nothing. No size is enough for a rebuild. |
| A log of chained extents, without a ring | Every recovery rule (watermark, gaps, unreadable sectors) and the checker's frame marks would change, for entries that need no durability. |
| Throttling mutations | A follower on a slow link would slow its healthy shard without end. |
| **An archive in free space** | Chosen. The ring and recovery stay as they are, and a healthy shard writes nothing to it. |

The archive is not durable. For that, the manifest would have to name the segments.

At first followers kept none, so a new leader could serve only its retained log. At 80,000 operations/s on a shard that is about two seconds,
and the alternative is a snapshot of 12 GB. Each append now carries the leader's bound, and followers retain the same entries. The bound also
tells a new leader how far an absent member had got. Before, it assumed nothing, and wrote all entries that left its log during an outage to the archive.

## What is kept

A snapshot is cheaper than more log than the tree's size, so that bounds the archive for an absent member. The bound must not apply to a
member that is being rebuilt, or it would loop on snapshots again. A first version derived the retention from the next entry to send.
A delayed rejection lowers that during a transfer, and the leader then dropped exactly the entries after its snapshot.
`follower_needs_no_second_snapshot_after_a_leader_restart` caught it.

A follower on a full filesystem used to refuse its snapshot. With the archive it accepted entries until its disk was full, reported that, and so
stopped the mutations of its healthy shard (the script of HANG-1). A member that is low on space therefore gets no archived entries.

The tree's size includes overwritten records, so the bound is higher than a snapshot until the next compaction of all runs.

A compaction during a transfer takes all spare space, because the snapshot pins its inputs. Dropping the archive then would repeat the
transfer forever, so it is dropped only once checkpoints wait for space, or when no snapshot is pinned.

## Result

A follower of a shard with 15 million files was paused for 2 s under 80,000 creates/s, which was all that four shared cores gave. It caught up
without a snapshot. [A rebuild of 187 million files](table-copy.md) uses the archive too.
