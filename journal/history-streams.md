# History streams

## Problem

A server must record each message before sending it, where neither SIGKILL nor SIGSTOP can lose the record. The checker
follows the streams live. The nightly's history has about 2.5 GB of the run directory's 5 GB.

## Options

`crates/testing/history/examples/measure_history.rs`, once, on a nightly's history (seed 1, 10 million files). Thread CPU time on
a shared 32-core AMD EPYC machine at a load average of 70 to 95.

| Stream | Records | Encoded events | Files | One `write` per record | Staged and compressed (chosen) |
|---|---|---|---|---|---|
| Servers | 73.7 million | 625 MB | 412 MB | 1.09 µs | 0.12 µs |
| Clients | 22.1 million | 1,340 MB | 590 MB | 1.36 µs | 0.39 µs |
| Scans | 4.6 million | 283 MB | 83 MB | 1.32 µs | 0.32 µs |
| Disks | 1.0 million | 95 MB | 87 MB | 1.44 µs | 0.51 µs |

- A `write` per record would take 118 s of CPU per nightly, against 20 s.
- Mapping the whole file was the first plan, and was not built. It cannot compress, and the events alone are 2.34 GB before
  their times. It would also fault on every page, and turn a full disk into SIGBUS.
- Chosen: only the first 64 KiB are mapped. A full staging area is compressed with zstd level 1 and appended with one
  `pwrite`. The end of the blocks and the staged length share one word, so one store commits either. Total: 1.17 GB.

The estimate was 60 million records; this run had 101 million. Disk streams barely compress, because they are checksums.

## Following idle streams

A merge cannot pass a stream whose next record might be earlier. Each writer publishes a watermark in the header from its
event loop. A stopped server cannot, so the checker lags by the length of a power loss. That needs no memory, because the
backlog is in the files.
