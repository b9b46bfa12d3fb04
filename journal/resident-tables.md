# Resident tables, and cheaper merges

[cheaper-tables.md](cheaper-tables.md) later replaced the complete keys, and [cold-reads.md](cold-reads.md) the threads.

## The problem

After the [versioned memtable](versioned-memtable.md), a lookup still spent 8,000 instructions in the runs, and a create 9,000 there and
11,000 in sorts and merges. A search of the cached blocks decodes about eight records of the index and eight of a data block, and took
2,300 instructions per key. Followers cached nothing but their own small outputs, so a new leader was cold.

## Options for lookups

Only the last was built. The others were rejected by estimates.

| Option | Finding |
|---|---|
| A large row cache | It does nothing for uniform lookups, or for the two absent keys of a create. |
| A hash index into the compressed blocks | A key cannot be verified without the records before it, and trusting a hash could give a wrong answer. |
| An index built for each loaded block | About 12,000 instructions for a block that a large store reads once. |
| One index over all runs | Every compaction would update it for every record. |
| **A table in memory with complete keys and a hash index** | One slot and one record per lookup, and merges and scans copy no key. It takes twice the memory, so large stores keep only their newest tables so. |

## What each step gained

`scripts/count-instructions --ops-per-s 50000 --duration-s 6` counts a leader's instructions per operation. The layers above the store
changed at the same time, so only the first two rows differ by one change alone.

| Build | Create | Mix | Lookup |
|---|---|---|---|
| Versioned memtable and ranges (`7388981c`) | 40,559 | 20,031 | 14,407 |
| With resident tables, and a merge that copies no key | 35,155 | 18,763 | 12,302 |
| With all steps below, and the leader's request batches | 28,862 | 15,090 | 11,034 |
| With the loading paced, so that part of the run searches blocks (the creates ran at 82% of the rate) | 28,971 | 14,221 | 10,702 |
| The same over 30 s | | | 8,452 |

The other steps were counted in a loop over the store alone: 300,000 creates with long names among 625,000 files, in batches of 64.

| Step | Per create | Per scan of 64 entries, with the sort of five new files |
|---|---|---|
| Resident tables | 20,000 | 67,100 |
| A sort by twelve bytes at a time and by key group, merges of eight runs, a search of the tables by 16 bytes | 15,460 | 56,200 |
| A merge by shared lengths | 15,430 | 44,400 |
| Resident records that store their shared length | 15,360 | 38,800 |

The last two steps gained nothing for creates, whose merges are bound by the builder. We had expected a quarter.

| Creates with names of 26 bytes in 64 directories | Table bytes written per create, before | After | Stored per file |
|---|---|---|---|
| 10 million | 340 | 261 | 53 to 57 |
| 40 million | 625 | 359 | 51 to 53 |

That is the gain of the wider merges, and of not compacting all runs of a growing tree at every eighth.

## What went wrong

- The width of a merge first depended on whether its inputs were resident. After a restart none is, so every start began a compaction.
  It now depends on the budget.
- A restarted replica first indexed its tables on the core thread, one right after another. The stall of a short nightly rose from 134 ms to
  between 168 and 211, and its healthy p99 from 19 ms to over 140. The merge thread now does it, at 8 MiB/s and from the second tick on.
  On 32 idle cores, three short nightlies then had a median stall of 133, 130 and 133 ms and a healthy p99 of 27 ms. `0b89b9c7`, which has no
  resident tables, had 142, 135 and 135 ms, and 70, 45 and 50 ms.
- Our estimates of instructions were low by half throughout. Bounds checks, a second parse of each write and calls of `memcpy` for 20 bytes
  add up. Callgrind also counts a large `memcpy` as one instruction per byte.

## What stands in the way

Before the loading was paced, the store and consensus took 17,900 instructions of a create, 7,600 of an operation of the mix and 5,500 of a lookup.

| Part of a create | Instructions | Next step |
|---|---|---|
| Checkpoints and compactions | 4,700 | A record is encoded twice, at about 600 instructions per pass. Write the newest runs with complete keys, so that one buffer serves both. Double `checkpoint_bytes`, now that replay only indexes. |
| Prefetch | 3,500 | It searches each run's tables, and copies every result into the row cache. One filter for each tier of runs would replace most probes. |
| Lookups after it | 2,200 | Each hashes its key and probes the memtables again. Return handles from the prefetch. |
| The periodic comparison with the followers | 2,100 | Its page sorts the whole memtable on the core thread. Take the page's end from the runs, and copy only that range. |
| Indexing five writes | 1,800 | The inode count and the directory's inode could be written once per range. |
| Loading the resident tables | 1,600 | Once per process, so it vanishes in a longer run. |

Two limits appear only beyond the cache. The oldest run has no filter, so each create then reads a block to prove that its name is unused.
And a cold read still passes through one of 64 threads. `io_uring` was not measured, and followers do not know which blocks their leader reads.
