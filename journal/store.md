# The store

## Problem

One replica must hold 187.5 million files in 80 bytes each and 1 GiB of memory, open in 200 ms, and share one thread
with consensus and the network. Every byte must pass through a block device whose commands complete asynchronously.

All times below come from a shared 32-core AMD EPYC virtual machine at load averages of 20 to 120, so they include
time without a core. Versions that are compared ran at the same time. Byte counts are deterministic; the seed is 1.

## Comparison with redb

20 million files of the nightly namespace, then 2.1 million mutations of uniformly scattered files, with four or five
writes each. Both engines had 384 MiB of cache and a file in tmpfs. redb 5.0.1 ran without a log and committed every
25,000 mutations with quick-repair; the store flushed its log every 250 and had 8 MiB checkpoints. Three runs each.
The program was deleted by the commit "Remove the redb comparison".

| | Store | redb |
|---|---|---|
| Bytes per file, loaded | 59 | 134 |
| Bytes per file, after the mutations | 68, with the log | 208 |
| Bytes written per mutation | 457, with the log | 15,030 |
| Sorted load, files/s | 1.1 to 2.3 million | 0.17 to 0.27 million, by inserts in one transaction |
| Mutations/s | 89,000 to 189,000 | 10,800 to 14,600 |
| Uniform lookups/s | 46,000 to 106,000 | 55,000 to 80,000 |
| Lookups/s among 10,000 scattered names | 69,000 to 211,000 | 95,000 to 170,000 |

Lookups are equal within the noise. Space and bytes written decide it.

## Choices

- **One superblock, not two.** Sector writes are atomic, which the packed log needs anyway. With two copies, damage to
  the newer one would select a manifest whose space has been reused.
- **No free list.** An extent is allocated while anything holds its `Arc`. That one rule covers the durable manifest,
  snapshots, commands in flight and aborted installs.
- **Size-tiered, not leveled.** Crash records grow with the bytes written. At full size a scattered mutation writes 673
  bytes, its log entry included. Leveled compaction was not built.
- **Compaction progress is part of the manifest.** A replica that restarts every few seconds still finishes a large
  compaction, and inputs are freed on the way. With 30 million files and 9 million mutations, which compact the
  oldest run, space peaked at 67.6 bytes per file and ended at 65.0.
- **A snapshot install commits through a log frame.** The first version wrote the superblock and then a frame. A crash
  between the two recovered a log end that no frame header had stated, which the checker cannot tell from a bug.

## CPU cost

A dependent load took 54 ns within 1 MiB on this machine, 180 ns within 4 MiB and 330 ns within 64 MiB. A cached lookup
through the memtable, several filters, an index and a data block makes ten to twenty of them, and profiles put most
samples on those loads. So the limit is memory latency, not instructions. Times are per operation with 5 million files
(60 million for the table keys), each against the version before it.

| Change | Result | Kept |
|---|---|---|
| Memtable as an arena with a hash index, instead of a `BTreeMap` | p99 of a step 13 to 7 ms. Creates unchanged, against expectation: the sorted insertion dominated | yes |
| Borrow cached blocks instead of counting references | Lookups 4.3 to 3.8 µs, one run | yes |
| A complete key every 16 records instead of 32 | No gain; 2.2 more bytes per file | only later, with a [block footer](throughput.md) |
| Load all restart keys, then the whole interval, before searching a block | Lookups 4.4 to 4.7 µs became 3.1 to 3.2 | yes |
| The same for memtable keys with equal prefixes; a 20-byte prefix instead | Both within the noise | the prefix, which is free |
| Insert new memtable keys in sorted batches of 8,192 | Creates 17.2 and 20.2 µs became 17.2 and 16.7 | yes |
| Tables and their key prefixes inline in the run | Lookups 9.1 to 7.0 µs, creates 28 to 22, one run | yes |
| Checkpoints every 4 MiB instead of 8 | Half the replay after a restart; 673 instead of 590 bytes per mutation at full size | yes |

First against last version, three runs: lookups 198,000 to 241,000/s became 264,000 to 368,000/s, and creates 69,000 to
70,000/s became 81,000 to 82,000/s. Scattered mutations did not change measurably.

**The target of 100,000 creates/s is missed by the store alone** under this load. A create here is three lookups and
five writes, with names that share long prefixes. What remains is the sorted insertion of three new keys and two
negative lookups that visit every run. Not tried: a filter for the oldest run, and no lookup for a freshly granted id.

## Bugs that the model test found

200 seeds passed at once. Two deadlocks surfaced only because the strategy ranking "detected" mutants under `keep-all`,
where that is impossible. Both need a ring full of uncommitted entries, and `crates/service/store/tests/store/limits.rs` now builds one.

- After a wrap, the space reserved for recovery's first frame was already used (13 of 2,500 seeds).
- A checkpoint waited for its entries to be written, and they waited for the space that it would free (1 of 12,000).
  Such a checkpoint now replaces the log, as a snapshot does.

After the fixes, seeds 0 to 21,999 passed, with 146,000 power losses.

## Cold reads

Four read threads limited a disk file to four concurrent reads. On a simulated disk, the host read each page-cache miss
by itself, and completed no other command meanwhile. Both now use a pool that starts up to 64 threads on demand, and a
lookup that misses starts the reads of all runs at once. The changes were measured only together, and only on a file.

A shim added 5 ms to each table read of a sole replica with 20,000 symlinks. After a restart, 64 clients ran 3,200 random
`stat` calls while another repeated one cached `stat`. The builds alternated on 32 cores with a load average near 90. The
new one was not a release build.

| Build | Cold calls per second | Median of the cached call, ms |
|---|---|---|
| 0.1.0 | 893, 874, 872 | 0.23, 0.23, 0.24 |
| With the pool | 3,916, 4,427, 5,647 | 1.54, 2.62, 0.99 |

The cached call stays below one disk read, but it became slower. Competition for the CPU from clients that now run five
times as often is the likely cause; that was not shown.
