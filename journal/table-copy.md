# Rebuilding a replica by copying tables

## The problem

`campaigns/large-rebuild.toml` rebuilds 187.5 million files, or 11.8 GB, under 50,000 mutations/s. At `6be31ac8` it was stopped after 190 s. We suspected the disk.

That guess did not explain it: with 60 million files on tmpfs and four busy cores, the transfer had not ended after 75 s either. The leader's core thread was saturated, and
decoded one chunk of 256 KiB for each batch of requests. `Merge::visit_page` had 0.7% of that thread's profile. The receiver used 6% of a core.

## Options

| Option | Objection |
|---|---|
| More merged chunks in each step | An idle leader merged 270 MB/s, so the whole thread would need 44 s. |
| Pass the unchanged blocks of the oldest run through the merge | By estimate, random mutations touch most of its 1.4 million blocks within a minute. |
| A follower sends the snapshot | It has an idle thread, but the retention of the log, the window and the fallback all belong to the leader. Not built. |
| **Copy each table as it is stored** | Chosen. The copy has overwritten records and tombstones, and cannot skip damage, so the merged snapshot remains for those cases. |

The receiver gives each table a new extent id, because an id must differ from that of all earlier content of its range. So it verifies each block and computes
its checksum again. The sender verifies nothing: a rejected copy is followed by a merged snapshot, which finds and repairs the damage.

## Changes

| Change | Result |
|---|---|
| Tables are copied, up to 16 chunks in a step, and the leader's own delay does not shrink the window | 24.6 and 26.6 s, where no run had ended. A leader that runs every 20 ms sends 364 chunks in 44 steps of virtual time. |
| A connection keeps an offset, and does not move its queue after each partial write | Part of the row above. `memmove` had 19% of the leader's core thread before; the gain was not measured alone. |
| The peer thread encodes and writes the chunks | 24.8 and 26.2 s, so no gain in the duration. The clients' p50 fell from 13 to 14 ms to 2.9 to 4.5 ms, and the p99 from 71 to 80 ms to 34 to 60 ms. These were two different VMs. |
| A send buffer of 4 MiB for the simulated drive's socket | Not kept. On four busy cores, 2.5 GB took 5.1 and 4.3 s against 5.4 and 7.8 s, but 20 s against 8 s in a pair under more load. |

The third change came from a wrong reading. `top -H` shows the whole process in the row of its main thread, so the leader seemed to be the bottleneck.

The shorter transfers exposed a wait elsewhere. A follower whose query for a format was cancelled skipped each later chunk with a probability of a half, and chunks come every 2 s by then.
One test waited 11 s. It now skips at most one.

## The full size

These are all the runs, on VMs with 32 AMD EPYC cores and seed 1. `dd` with `conv=fsync` measured the disk before each run, with 4 GB on the first VM and 12 GB on the second. It read 2.6 to 3.1 GB/s.
The loopback link was not measured. The limit is 11.8 GB at the disk's rate of writes.

| VM, run | Disk, GB/s | Limit, s | Transfer, s | Until healthy, s | Over the limit | Verdict |
|---|---:|---:|---:|---:|---:|---|
| Without the peer thread, 1 | 0.34 | 34 | 76 | Not within 83 | | Stopped; 456,774 refusals and 2,757 timeouts |
| 2 | 2.3 | 5.1 | 23.2 | 24.6 | 4.8 | `pass` |
| 3 | 2.5 | 4.7 | 24.8 | 26.6 | 5.6 | `pass` |
| `5d211938`, 1 | 0.51 | 23 | 53.5 | Not within 69 | | Stopped; no refusal or timeout, 228,000 pending |
| 2 | 2.4 | 4.9 | 24.7 | 26.2 | 5.3 | `pass` |
| 3 | 2.1 | 5.6 | 23.3 | 24.8 | 4.4 | `pass` |

In the passing runs the shard served all 50,000 mutations/s. The cores were 84 to 87% idle during the load. There is one transfer, so no phase has a tail of machines.

## What stands in the way

**The target of twice the limit is missed.** The transfer runs at 480 to 510 MB/s.

- **The simulated drive.** The receiver's process used 65% of a core, and its drive's thread 58 to 60%. A table does not fit the drive's ring, so the receiver blocks in a send while that thread reads it, and that thread reads nothing while it
  scans, copies and spills the previous one. The two shares suggest that they mostly alternate. A rebuild on real files was not measured.
- **The first run on each VM.** Its disk was five to seven times slower, and after 50 to 60 s of load the leader fell behind, once during the transfer and once after it. The cause is not known. All drives spill into
  one page cache, whose writeback may then block the leader's drive too. No run without a fault shows whether the shard sustains this load for that long.
- **A merged snapshot** still gets one chunk for each batch of requests. A saturated leader with damage, or with a nearly full disk, rebuilds as slowly as before.
- **A new leader** still begins the transfer again (HANG-28).

## Tests

`store/table_copy.rs` copies trees with memtables and unfinished compactions, and changes, drops and repeats chunks. The simulator copies trees of any size in half of its seeds. There the mutant `table-copy-omits-tombstones`
fails 12 of seeds 0 to 47, by the existing rules for scans and restores. No test requires that the chunks leave on the peer thread; one campaign with `FLUSHLINE_FORCE_THREADS` and the runs above used it.
