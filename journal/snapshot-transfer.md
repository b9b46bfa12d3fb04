# Snapshots on long and lossy links, and a drive that destages

## The problems

- The window was 2 MiB, so a round trip of 80 ms allowed 15 MB/s. On a slow link the same window was seconds of queue.
- Responses were cumulative, so each lost chunk cost a timeout of 0.25 to 2 s.
- A silence of 5 s ended a transfer, however long it had run.
- The receiver flushed only at the end, and the simulated drive failed writes after 1 GiB without a flush.

## Changes

Times are virtual, for 362 chunks and a round trip of 30 ms: `cargo test -p flushline-consensus -- --nocapture retransmission`.

| Change | Result |
|---|---|
| The window doubles in each round trip that stays within 1.5 times the shortest, up to 128 chunks | 0.19 s. Eight chunks for each round trip need 1.36 s. |
| It returns to 8 when round trips grow, and to 2 when they grow by 250 ms | Not measured alone. Jitter looks like a queue, so only the second threshold goes below the old size. |
| A response lists the chunks that have arrived, and names the latest transmission | With 10% loss in both directions: 0.43 s, and 397 chunks sent. |
| A transfer survives a silence of 5 s plus its own duration so far | It continues after a partition of 7 s. It still yields to a compaction that the leader needs. |
| The receiver flushes every 16 tables, and takes no chunk while 32 wait | At most 48 tables are unflushed, beside those being written. |

A response names a transmission and not a time, because several chunks leave at one instant. It does not name just the chunk, because the late
answer to an original would then pass for that to its copy, and the whole window would count as lost (HANG-80).

A campaign on 32 cores that rebuilds a nearly idle shard of 20 million files ended in a violation in all three runs before. It now passes, and the rebuild takes 4.5 to 5.3 s.
At that rate 187 million files would take about 50 s. That was not run.

Under 50,000 mutations/s, `campaigns/large-rebuild.toml` had not ended after 190 s at commit `6be31ac8`, and the shard had fallen up to 576,000
operations behind. The run used only about 4 of 32 cores, and its simulated drives shared one disk, so that disk is the first suspect. [The cause](table-copy.md)
was another. With 15 million files and 12,000 mutations/s on tmpfs, the campaign passes with one snapshot.

The nightly has no fault that erases a disk or fills a cache of 1 GiB. Its cost was not measured separately.

## Destaging

| Option | Objection |
|---|---|
| No limit | A crash record holds all pending data, and so does memory. |
| The oldest writes first | No crash could then lose a write that is 1 GiB older than the last, which a real drive can. |
| An event for each destaged write, and a rule for it | The checker would have to trust it. Without it, a destaged write is a pending one that survived, which the rules already allow. |
| A seeded sixteenth of the completed writes (chosen) | |

With caches of 0 to 4 sectors, every state of 2,000 random traces is one that the independent operational cache of `set_equality.rs` can reach. Over
seeds, a full cache loses every set of writes that fits into it.

## What remains

A new leader, or a restart of the receiver, begins the snapshot again (HANG-28), and a nearly full leader still throttles (HANG-88). Both come from
sending the tree of one position. These ways around that were considered, and none was built:

| Option | Objection |
|---|---|
| The deposed leader finishes its transfer | It fails if that leader died, and the successor may lack the log from that position. |
| The successor compares digests of the received chunks | Under load most chunks of 256 KiB have changed. |
| The successor sends the keys that have changed since | It needs the log of the whole transfer, which only the old leader has kept. |
| **The receiver follows the log from the start,** into runs above the one that the chunks fill, and keeps tombstones | None, but it changes the store's tree. |

Entries hold whole values, so with the last option a chunk may come from any position after the start: a key that has changed since is overridden,
and any other is the same everywhere. Any replica can then send any range from its current tree. That needs no pinned snapshot, no backlog and no throttle, and
it resumes after any restart if the manifest names the next key. The receiver has data once it has applied the position of its last chunk.

A large snapshot now [copies whole tables](table-copy.md).
