# Disk identity

## Problem

A disk from another cluster had the longest log, won the election, and replaced both good replicas with a snapshot.

## Where the second copy goes

With one copy, a flipped bit in the superblock would make a replica's own disk foreign, and need an operator. Released
disks have no spare sector, so each option was judged by its migration. Only the last was built.

| Option | Objection |
|---|---|
| Beside the superblock | With 4 KiB sectors it is the same sector. |
| At 4 KiB, before the log | The log would have to move, which cannot be done atomically in place. |
| In the last sector | It moves when a disk grows. |
| In the log's last 4 KiB, which is almost never used | A frame of the maximum size can reach it, and the migration of that case would hardly ever run. |
| After the log | Chosen. The migration moves at most one table and commits with the superblock, and every released disk takes that path. |

Finding the copy needs the log's size from `store.toml`. If that was changed, a disk with a damaged superblock is foreign,
which is the safe mistake.

The first version wrote the copy together with the superblock. A crash during the first format could then leave only the
copy, which makes a blank disk look corrupt. The copy now follows the first flush.

A zero superblock used to mean blank. ext4 leaves the first 1,024 bytes zero, and btrfs the first 64 KiB, so such a disk
would have been formatted. Blank now means 256 KiB of zeros.

## Migration

Released disks cannot prove whose they are, so the migration compares them. Equal entries at common positions are not
enough: in the reproducer the foreign log had been truncated far beyond the end of the others, and there was no common
position. But a checkpoint is committed, so a majority must have reached it, and a term needs a majority too.
