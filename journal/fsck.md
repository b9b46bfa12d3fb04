# fsck without memory per file

## Problem

Entries are stored by parent and inodes by id, often on different shards, so checking link counts is a join. At 3 billion
files, even 16 bytes per file are 48 GB.

| Option | Cost |
|---|---|
| A hash map of inodes | Memory per file. Not built. |
| An external sort of the entries | Scratch disk per file. Not built. |
| One getattr per entry | 3 billion random reads, and it finds no orphan. Not built. |
| A multiset hash in 2^20 buckets | 8 MiB and one scan. A second scan names the damage. Chosen. |

Entries add a hash of each fact that they imply, and inodes subtract the facts that they claim. A detached cycle with
correct counts balances, so parent pointers are also kept, at 17 bytes per directory, and walked.

Three runs over 1.8 million files on one shard took 1.8, 2.0 and 1.9 s with a peak of 50 MiB, at a load average near 60.

## A changing namespace

A scan is no snapshot, and pinning one on every shard would need a distributed cut. fsck instead reports damage only if
every leader was idle before the first scan and has applied nothing after the last. Otherwise it scans again, and in the
end says that it cannot tell. A cluster under constant load therefore cannot be shown to be damaged.
