# What the fixes since 8d901c25 cost

Release builds ran alternately on an idle VM with 32 AMD EPYC cores, three times each. A cell has the median and the range. Each bug's note has its costs in availability and formats.

## The nightly

`flushline run campaigns/nightly.toml --seed N`, with the seeds 9101 to 9103. All six runs passed, without a timeout or a refusal.

| Measure | `8d901c25` | `cbe5ec28` |
|---|---|---|
| Command to verdict, s | 82.9 (82.6 to 83.3) | 82.6 (82.5 to 83.2) |
| CPU time, s | 976 (955 to 987) | 979 (977 to 982) |
| Stall, p50, ms | 128 (126 to 129) | 127 (127 to 128) |
| Healthy latency, p99, ms | 28.3 (25.0 to 29.8) | 27.6 (27.3 to 29.7) |

## A mount with a data directory

The default cluster of `cluster up` and a local data directory, with `FLUSHLINE_TRUST_CLOCK=1`. The commands are `scripts/measure-data`, a loop of `flock` and unlock, and
`scripts/measure-mount /usr/include`. The later fixes of ACL checks and of the second read are not in `eb209a90`, and were not timed. Neither was NFS, where each write is now synchronous.

| Measure | `8d901c25` | `eb209a90` |
|---|---|---|
| Create a file of 4 KiB, ms | 4.6 (3.5 to 5.3) | 4.1 (3.4 to 4.2) |
| Read it, µs | 653 (620 to 670) | 741 (696 to 781) |
| Write 1 GiB in calls of 1 MiB, MiB/s | 1,169 (306 to 1,183) | 1,093 (1,076 to 1,159) |
| Write in calls of 4 KiB, MiB/s | 99 (87 to 101) | 79 (52 to 82) |
| Read 1 GiB a second time, MiB/s | 1,983 (1,915 to 2,046) | 1,201 (1,018 to 1,280) |
| Lock and unlock, ms | 2.42 (2.33 to 2.54) | 2.41 (2.40 to 2.56) |
| `ls -lR`, s | 10.6 (10.3 to 11.1) | 12.4 (12.3 to 13.5) |

## A mount on a virtual machine, by default

Without `FLUSHLINE_TRUST_CLOCK=1` it has no leases (WRONG-97). The command is `scripts/measure-mount /usr/include/linux`, without a data directory.

| Measure | `8d901c25` | `cbe5ec28` |
|---|---|---|
| `stat` at depth 9, ms | 0.54 (0.49 to 0.56) | 6.6 (6.0 to 7.4) |
| Create at depth 9, ms | 1.9 (1.7 to 1.9) | 8.7 (8.1 to 9.1) |
| `ls -lR`, s | 0.51 (0.46 to 0.53) | 7.1 (7.1 to 7.8) |
| `cp -a --attributes-only`, s | 3.6 (3.6 to 3.8) | 7.4 (7.4 to 8.0) |

## A shard with witnesses

An uncached read now needs a third voter (WRONG-119). Five agents ran on loopback, with one shard and two witnesses. The commands are `flushline bench lookup create --count 3000 --outstanding 1`,
and the same with `--count 1000000 --threads 4 --outstanding 2000`.

| Measure | `8d901c25` | `7a0e41c8` |
|---|---|---|
| One lookup, p50, ms | 0.29 (0.28 to 0.30) | 0.38 (0.36 to 0.39) |
| Lookups per second | 787,000 (785,000 to 844,000) | 711,000 (705,000 to 741,000) |
| Creates per second | 205,000 (202,000 to 228,000) | 213,000 (211,000 to 217,000) |
