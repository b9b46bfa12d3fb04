# Striped directories

All entries of a directory were on one shard, so 4,000 clients that checkpoint into one directory got the creates of one
leader thread. Spreading names by a hash is easy. The decisions were how a client finds a name's stripe, how a read sees all
stripes at one instant, and what the directory's times are. Options without numbers were rejected on paper.

## The layout is in the id

| Option | Cost |
|---|---|
| A layout record, cached by clients | A round trip to one hot shard per client, a redirect for a cold cache, and a mutation whose reply record could be on either of two shards |
| A stripe count in entries and attributes | Those types are stored in logs and histories, so each needs a second variant. A caller that has only the id still needs a lookup. |
| The count in the id, and stripe ids derived from it | One bit of the inode number, up to 4,095 skipped ids per striped directory, consecutive shards, and no restriping |

The third needed no new operation, result, effect or record. `origin_shard` stays a pure function, so relays, the mount, path
resolution, backup and replay needed almost no change. A first sketch took 12 bits from the top of the number. That left 39
bits, and one restart of a shard can skip 2^39 numbers. Using an aligned granted id takes them from the bottom instead.

Ordinary directories pay one bit test per name. A build with the layout decoding and the snapshot timers compiled out made
185,000 creates/s (182,000 to 211,000) and 600,000 lookups/s (497,000 to 614,000), against 189,000 (181,000 to 197,000) and
537,000 (502,000 to 604,000) with them: three alternating runs on 32 cores, whose ranges are too wide to show a difference.
With 16 stripes the same machine made 770,000 creates/s. What limits that rate was not profiled.

## Atomic reads

Creates on different stripes are independent, so a read must not contain a create and miss an earlier one elsewhere.

| Option | Result |
|---|---|
| Read every stripe twice and compare | Never finishes under continuous creates. |
| A read-only transaction | Blocks creates for 16 flushes in turn, stores each page in a reply record, and holds its locks through a failover. |
| Execute creates but delay their replies during the read | Two concurrent readers can each see a create that the other misses, so one must abort anyway. |
| In-memory locks, taken by the client | A slow client blocks the directory, and 4,000 readers starve the writers or deadlock with them. |
| In-memory locks, taken by the leader of stripe 0 | Chosen: one snapshot at a time serves all waiting readers. |

The stripes send their contents in the second step, not the first. Contents must wait for a flush, and in the first step that
wait would have been under the lock. A lock has an id because a delayed request can take it again after it has expired.

The simulator found one bug in 2 of the first 500 seeds: the probe of stripe 0 is not a message, so nothing repeated it after
the scheduler had abandoned it, and every later read timed out. Each phase now has a timeout. The probe had waited that long
because it queued by age behind renames of one contended name. A snapshot now goes first, and the pause between snapshots
protects the writers.

A lock must not wait while later stripes are locked, or it deadlocks with a rename. The first version therefore fell back to
locking in shard order, which waits for one transaction per stripe in turn. With 8,000 renames outstanding on an overloaded
machine, one `stat` took 11 s. A fence lets all those transactions end together, and stops no create. This is the simulator
with 16 stripes, 20,000 sync renames/s, 5,000 creates/s and 200 readdirs/s for 2.5 s, seed 1, as p50 and p99:

| Fallback | readdir | create | rename |
|---|---|---|---|
| Lock in shard order | 108 ms, 236 ms | 3.8 ms, 80 ms | 11 ms, 101 ms |
| Fence, then lock all at once (chosen) | 19 ms, 42 ms | 3.4 ms, 8.6 ms | 12 ms, 30 ms |

Shard order remains as the last resort, because a transaction can begin on a shard that has no stripe and so no fence.

What snapshots cost the other operations across failovers was also simulated: 50 faults of `striped-directory.toml`, 400
clients, seed 1.

| Load | Healthy latency p50, p99 | All operations p99, maximum |
|---|---|---|
| 8,000/s with 1,600 renames/s, no read of the directory | 0.8 ms, 14 ms | 1.0 s, 2.2 s |
| The same with about 170 such reads per second | 0.8 ms, 18 ms | 1.2 s, 2.5 s |

## Times

The latest ctime of any stripe is not enough: a create whose time is behind another stripe's would leave the directory's ctime
unchanged, even with perfect clocks, and a cache that validates by ctime would be stale. Adding the number of changes in
nanoseconds makes every change visible. The times then run ahead by 1 ms per million changes.

## The load

At first every arrival became a lookup of the shared directory until its id was known. On an overloaded machine, 235,000 of
the first 239,000 operations were pending after 3 s, all addressed to the root's shard. One search at a time replaced that.

At 80,000 operations/s and 400 failovers, the simulator has 5,303 timeouts with seed 1. Their cause is not established. One
candidate is that consecutive outages double the timeout of a drain up to 10 s, and that the pause after it is as long.
