# The size of a run directory

## Problem

The nightly leaves 2.5 GB, and the target is 1 GB for at most a few µs of CPU time per operation. Every check must stay, and
later releases must replay every crash, so a base image cannot be replaced by its recipe.

## Profile

All figures are from a shared 32-core AMD EPYC at a load average of 130 to 270. Sizes are exact, but equal runs differ by up to
50% in CPU time. Each figure is from one measurement unless it is a range.

The nightly with a quarter of its faults starved there: it offered 32% of its load, and left 589 MiB of base images, 175 of
history and 59 of crash records. Those proportions mislead. So the input below is *an eighth of the nightly*: 2 shards, 1.25
million files, 10,000 operations/s, 4,000 clients and 50 failovers with `min_healthy_s = 1.7`. Each shard then has the nightly's
files, load, faults and duration. With seed 1 it passed with 768,543 operations and 81 crashes, at 142 µs per operation.

| Part | Recorded | Floor | Basis of the floor | `--pack all` |
|---|---|---|---|---|
| Base images | 76.8 MB | 17 MB | The generator draws about 111 bits per file: 22 for the size, 80 for three times and 8 for the name | 73.4 MB with the crash records |
| Crash records | 100.2 MB | At most about 31 MB | The best ratio found for one shard's records together. No true bound was derived | |
| Client streams | 47.7 MB | 25 MB | The order-0 entropy of each column in sampled blocks, with names at their zstd size | 25.9 MB |
| Server streams | 27.7 MB | 12 MB | The same | 12.3 MB |
| Disk streams | 9.1 MB | 4.3 MB | The same. Most of it is checksums | 4.3 MB |
| Scans | 8.1 MB | 1.7 MB | The same, for one of three equal replicas | 5.3 MB |
| Total | 270 MB | About 91 MB | | 122 MB |

Eight times that is 2.16 GB recorded and a floor near 0.73 GB. The floors of the history hold only for its model of columns.

## Crash records and base images

The input is one shard of an earlier such run: a base of 38.4 MB, and 43 records with 139 MB of uncompressed sectors. LDM is
zstd's long-distance matching with a window of 128 MiB.

| Design | Records | Base | Sum | Compression time per byte |
|---|---|---|---|---|
| Before: each record at level 1, raw base | 56.7 MB | 38.4 MB | 95.1 MB | 4.1 ns |
| Each record at level 3 | 49.5 MB | 38.4 MB | 87.9 MB | 7.5 ns |
| Only the base at level 3 | 56.7 MB | 19.9 MB | 76.6 MB | 7.8 ns |
| The records of one disk together, level 3, LDM | 48.2 MB | 38.4 MB | 86.6 MB | 16.1 ns |
| The records of all three replicas together, level 3, LDM | 23.1 MB | 38.4 MB | 61.5 MB | 6.5 ns |
| One archive of the base and all records, level 3, LDM | | | 43.0 MB | 11.2 ns |
| That with a window of 256 MiB | | | 43.0 MB | 12.6 ns |
| That at level 7 instead | | | 38.0 MB | 17.1 ns |
| That with matches from 32 bytes instead | | | 39.0 MB | 16.2 ns |
| Matches from 32 bytes in a table of 2^19 entries, level 3 (`all`) | | | 39.8 MB | 8.2 ns |
| The same at level 1 (`crashes`) | | | 42.9 MB | 4.3 ns |

The redundancy is between replicas, and hardly between the successive records of a disk. The base is in the archive because a
full compaction copies it, but in this run that gained nothing over a base that is compressed alone.

The archive is written after the run. Servers read the raw base until then, replicas may be on different machines, and a record
is written while its shard waits for the disk.

## History

| Design | Size | CPU time |
|---|---|---|
| Before: rows in blocks of 64 KiB, level 1 | 92.6 MB | 0.7 s |
| Rows in blocks of 4 MiB, level 3 | 75.3 MB | 3.5 s |
| Rows in blocks of 4 MiB, level 9 | 68.2 MB | 7.4 s |
| Columns of varints, 1 MiB | 52.7 MB | 6.4 s |
| Columns with raw low bits and the gid keyed by the uid, 64 KiB, which a live writer could do | 62.8 MB | 6.3 s |
| The same in blocks of 1 MiB | 49.7 MB | 6.4 s |
| The same with 4 MiB for clients (`all`) | 47.9 MB | 5.3 to 6.0 s |
| The same with 4 MiB for all, level 6 | 45.1 MB | 8.9 s |

The times of the rows cover compression alone. Those of the columns also cover reading the stream, and decoding each new block to
compare it with the original bytes. That comparison takes about 15%, and stays: a wrong history would be a wrong verdict. Finding
repeated values takes 18%. A table of indexes in place of values was meant to lower that by fitting in the cache, and did not.

A block stores the automaton of its columns, which a serde serializer derives. So new events need no code, and the choice of
codings can change without a new format version.

## Choice

| `--pack` | Size | Eight times that | CPU time per operation, three runs |
|---|---|---|---|
| `none` | 270 MB | 2.16 GB | 0 |
| `crashes` | 172 MB | 1.37 GB | 3.4 to 4.6 µs |
| `all` | 122 MB | 0.97 GB | 11.5 to 14.9 µs |

No design met both limits. With `crashes` as the default, the full nightly took 1.63 to 1.66 GB instead of 2.4, but its verdict came
7 s after the load instead of 4. The time to the verdict matters more, so the default is `none`. At the ratio above, `all` would
leave 1.1 GB; it was not run at full size.

Other costs: `replay` of all 81 crashes takes 2.1 s of CPU time instead of 0.7, with a window of 128 MiB and a base in memory for
each thread. Damage to an archive affects three disks. A later run loads a packed base image again instead of linking to it.

The column encoder was removed after release 0.2.0, in the commit "Stop writing the column codec". It was 600 lines for a mode that
was off by default, and a large history now stays on the agents, where nothing packed it. `all` therefore leaves 166 MB of the
above (93 + 73) instead of 122. Only the decoder remains, for the runs of that release.

## Not solved

- The peak size during a run is unchanged, and rises by the archives that are being written.
- The three scans of a shard are stored three times, which is 3% of a packed directory.
- The base compresses to 32 bytes per file against a floor of 14. Closing that gap needs a codec that knows the table format.
- Names and attributes occur in the base, the log, the tables and the history. Nothing is shared between an archive and a stream.
- A run of the simulator is not packed, and its first record of each disk holds the whole namespace.
