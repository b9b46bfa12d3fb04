# The initial namespace as a function

## Problem

The loader needs each shard's records in key order, and the checker and the workload need any record at random, for up
to 3 billion files. With the nightly's directory sizes that is about 85 million leaf directories, 90% of them with at
most 10 files.

## Options

Only the last was built; the others were rejected by arithmetic.

| Option | Cost at 3 billion files |
|---|---|
| A table with one row per directory | 1.6 GB at 16 bytes a row, in every load process, agent and checker |
| A seeded recursive tree, with sizes drawn on the way down | No table, but an inode number needs the sum of all earlier sizes, and one shard's stream walks all shards |
| Periodic sizes and a closed-form tree, equal on all shards | At most 32 KiB per size class |

The price of the last is symmetry: all shards have the same directory sizes, so at 10 million files the class of 1,001
to 100,000 entries has only about ten distinct sizes. Names, owners, times and popularity differ between shards.

Keeping each path on one shard would have been simpler still, but a directory move would then lock ancestors on only
two shards. Paths change shard every four levels instead.

## Names

A name is a per-directory stem, a fixed-width year, and a period with pseudorandom days. The year makes names sorted and
gives the index without a search. The last 17 bytes or so differ between neighbours, as in CMIP6, which puts prefix
compression near 70% at the median of 60 bytes; a test holds it between 66 and 74%. Times have nanosecond entropy, so
the store gets no regularity that a real archive lacks.

## Measured

`cargo run --release -p flushline-dataset --example measure_load`, 5 million files, one core of a busy 32-core VM:
4.7 million files/s generated, 1.85 million/s loaded at 59 bytes each, and 1.06 million/s for a leaf, a name, its entry
and its inode by random access.
