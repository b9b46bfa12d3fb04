# A checker and a history that work on batches

## The problem

At `122832d0` the checker had done 18% of a run at 800,000 operations/s when the load ended. A shard's reads ran on one thread between
its mutations, and a read that was slower than 100 ms took a second path, which grew to 47% of the profile under overload. The aim was
1.5 to 2 µs per operation, with no serial stage that limits a hot shard. **That aim is missed:** see the measurements and what remains.

## What changed

1. **Versions.** The serial pass executes only mutations, and appends each value that it replaces to the log of its window. A read at LSN *p*
   takes the first replaced value after *p*, or else the current one. The first reader builds a log's index, so the pass pays one append.
   Windows are dropped or spilled whole. A slow read usually has a recent position, so it searches one or two windows.
   This replaced `deferred_reads`, `searched_directories`, `page_changes` and `page_index`.
2. **Whole operations.** The events of an operation are joined where they are decoded, in the batch of its shard. A shard no longer
   merges, hashes and boxes reads, and learns of a pending read only as the time of the earliest one.
3. **Stream version 3.** Events with one time share a header, one store commits any number of them, and a replica reports
   a range of applied entries without decoding their labels.
4. **Bounded windows and notices** ([CRASH-4](bugs/CRASH-4-memory-under-backlog.md)). Notices are checked in chunks on any thread.
5. **Scans by digest on one machine too.** A window took 341 records of each scan, so the hottest shard's scans set the number of windows.
6. **Prefetching.** Short loops load the requests, names and records of 32 calls before those are evaluated.

Five rules relied on the serial order of reads:

| Rule | Now |
|---|---|
| `real-time-order` | The serial pass takes only the latest invocation at each position. It records its prefix maximum for each LSN of the window |
| `stale-read` | That latest invocation is compared with its bound. Single reads are visited only if it fails |
| `in-doubt-conflict` | A read searches the resolutions after its position. If a prepare is still open, the read is recorded as before |
| `client-order` | A read searches its client's later provisional writes, and is kept if one has yet to execute |
| `wrong-result` of `is_unchanged` and `get_deleted` | The LSN of a path's last change has versions too. Deleted inodes are dropped only after the window's reads |

## Measurements

An idle 32-core AMD EPYC VM, release builds, three alternating runs of `flushline check --jobs N`. *Before* is `199b18cc`, and *after* has
changes 1 to 5. Each build recorded its own history of 8 s, so the two differ: *nightly* is `nightly-10x.toml` at 500,000 operations/s with
8 failovers, and *hot* is 250,000 operations/s in one directory with one failover, which overloaded the service.

| | Nightly, before | Nightly, after | Hot, before | Hot, after |
|---|---|---|---|---|
| Checked operations | 3.96 million | 4.01 million | 0.98 million | 1.33 million |
| One thread, µs per operation | 8.9, 9.5, 10.2 | 6.2, 6.3, 6.2 | 10.8, 12.1, 11.3 | 7.3, 7.7, 7.1 |
| 8 threads, thousands/s | 327, 471, 503 | 703, 644, 691 | 124, 120, 111 | 239, 263, 318 |
| 32 threads, thousands/s | 616, 533, 592 | 1,072, 1,038, 1,072 | 110, 109, 111 | 211, 231, 278 |
| Peak memory with one thread, MB | 982 to 1,004 | 572 to 573 | 590 to 596 | 585 to 593 |
| History, bytes per operation | 104 | 121 | 94 | 93 |

The single changes were compared only on a busy machine, with simultaneous runs on simulated histories of 2 million operations. Equal runs
differed by 15% there, so these figures are indications.

| Change | Nightly | Hot |
|---|---|---|
| 1 and 2 | 11% less CPU time, 13% less memory | 7% less CPU time, 28% less memory |
| 3 to 5 | Within the noise | Within the noise |
| 6, relative to the time of decoding | Lookahead −16%, execution and reads −10% | Lookahead −14%, execution and reads −6% |

The gain on real histories is larger. They have more slow reads, which may be the reason.

**Compression.** On 64 KiB blocks of a client stream, zstd level 1 gave a ratio of 2.13 at 202 MB/s, level −1 1.91 at 342 MB/s, level −3 1.75
at 361 MB/s, and LZ4 1.78 at 442 MB/s. Level 1 took 3,600 of a load process's 20,000 instructions per operation, so the streams now use −1.
**The history is therefore cheaper to record, and larger.** Names and the times in attributes are most of it. Digests in their place would
shrink it, but an explanation could no longer show the wrong field.

## The verdicts are the same

A program linked the old and the new checker, and compared their rules and gaps, and for passing histories their counts and latencies.

- **Mutants:** for 87 of the 90, every seed of the embedded campaign up to the first that detects it, and for the other three one detecting seed.
  None of the 1,357 histories differed. The sweep was stopped early, because the simulation of seed 122 ran for minutes with
  `prepares-exhaust-reserve` and with `stale-rejection-counts`. A later build of the service did not repeat that.
- **Distorted histories:** correct seeds with moved positions, invocations and completions, and with changed notices and labels. In 804 histories of 101 seeds
  the new checker never lacked a rule. In 6 it added `in-doubt-conflict` to other violations: the old one
  stopped at the wrong result of a slow read.

## What failed

- **The guess that reads were the cost.** After change 1, reads take 10 to 12% of the time. The rest did not move.
- **Windows of 2,048 records, and a delay of 15 ms instead of 100,** so that a window would fit the cache, gave no measurable gain.
- **Keeping all memory mapped** (no purging in the allocator) gave none either.

## What remains

Shares of one thread's time on the simulated hot history, before change 6:

| Stage | Share | Parallel by |
|---|---|---|
| Decompression, decoding, joining and send-time audits | 30% | Stream |
| Lanes and router | 13% | Load process |
| A shard's inbox | 4% | **Shard** |
| Lookahead for the votes of transactions | 12% | **Shard** |
| Execution of mutations | 21% | **Shard** |
| Reads and notices | 14% | Chunk |

Summing the slowest task of each step gives a critical path. By that estimate the three stages in bold bound one directory at about 350,000
operations/s, and with the barriers between them 16 shards at about 1.5 million. No function has more than 7%. Threads also cost CPU time: the nightly history took 25 s of it on one thread, 31 to 34 s on 8, and
46 to 48 s on 32. The next steps, by their expected gain:

1. **Evaluate each mutation once.** The lookahead evaluates it on an overlay, and the execution again. The lookahead could write the model itself,
   since the versions are an undo log, and keep each footprint. The audits of dependencies, notices and results would then leave the serial pass.
2. **Update the index of names outside the serial pass.** Only listings need it, and it is a seventh of the execution.
3. **Summaries of replies by batch.** The send-time audit still decodes and hashes two records per read.
4. **List pages without a `Name` for each entry.** Listings are 3% of the operations and a third of the reads' time.

[checker-under-faults.md](checker-under-faults.md) continues from here. At this point a live check paused while the cores were over 85% busy. It had checked 1% of the nightly history above after 6.7 s, so there its speed after the load sets the time to the verdict.
