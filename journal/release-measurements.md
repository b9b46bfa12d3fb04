# Measurements of releases 0.1.0 and 0.2.0

The performance page had become a record of several builds, so it now keeps [one table per subject](../docs/performance.md).
These are its other figures as release 0.2.0 printed them. "This version" and "now" mean 0.2.0. The nightly, the bulk load, the runs
with 3 billion files, rebuilds, scaling out, link faults and throughput are from builds of 0.2.0, and the rest from 0.1.0.

## Campaigns

`flushline run campaigns/nightly.toml` on an idle VM with 32 AMD EPYC cores, three times on all cores (seeds 107 to 109) and three times
under `taskset -c 0-7` (seeds 104 to 106). All runs passed, with 400 verified failovers and no timeout. One run on 8 cores had a spurious election.

| Measure | 32 cores | 8 cores |
|---|---|---|
| Command to verdict | 84 to 85 s | 95 to 105 s, with `--pack crashes` |
| Stall after a power loss | p50 118 ms, p99 135 to 141 ms | p50 136 to 196 ms, p99 222 to 419 ms |
| Healthy latency | p50 2.4 to 2.5 ms, p99 13 to 14 ms | p50 19 to 29 ms, p99 64 to 184 ms |
| Slowest operation | 4.5 to 7.1 s | 6.4 to 12.9 s |
| CPU per operation, load and checker included | 177 to 179 µs | 95 to 101 µs |

The run directory takes 2.5 GB. With spare cores, the processes poll more often, which costs CPU time and lowers the latency. The load
nearly saturates 8 cores, and **a pass there is not reliable.** On a slower VM, seeds 110 and 111 were `inconclusive` because of timeouts,
and seed 112 passed in 107 s.

With `--set namespace.files=300000000`, one run on 32 cores (seed 1) passed in 115 s, of which the bulk load took 12 s and the final scan 15 s.

After a process kill under the same load, the stall is p50 20 to 21 ms and p99 37 to 49 ms: three runs, seed 1, on the idle
VM. The options are
`--set 'faults=[{kind="kill",target="leader",count=100}]' --set require.failovers=100 --set require.crashes_losing_writes_percent=0`.

On one core of a busy machine, the bulk load writes 2.2 million files/s and the final scan verifies 2.4 million:
`RAYON_NUM_THREADS=1 cargo run --release -p flushline-dataset --example measure_load 8000000`.

**Link faults.** With `--set namespace.files=10000000` on the same kind of VM, `campaigns/dead-links.toml` (seed 3) passes with 2% of
all links cut, and its slowest operation takes 685 ms. `campaigns/slow-leader.toml` (seed 2) passes with a slowest operation of 2.2 s.

## Run directory

These figures are for [packing](../docs/spec/formats.md#packing) an eighth of the nightly: 2 shards, 1.25 million files, 10,000 operations/s
and 50 failovers, with seed 1 and 769,000 operations. CPU times are from three runs of the examples `pack_crashes` and
`measure_packing` on a busy 32-core AMD EPYC, on which the campaign itself took 142 µs per operation.

| `--pack` | History | Crash records and base images | Total | CPU time per operation |
|---|---|---|---|---|
| `none` | 93 MB | 177 MB | 270 MB | 0 |
| `crashes` | 93 MB | 79 MB | 172 MB | 3.4 to 4.6 µs |
| `all` | 48 MB | 73 MB | 122 MB | 11.5 to 14.9 µs |

## Offline commands

Wall time, three runs each on an idle VM with 32 AMD EPYC cores, with the input in the page cache. The small run is
`campaigns/smoke.toml` (18,000 to 26,000 operations, 47 crashes) and the large one the nightly (6.6 million, 648), with
seeds 201 to 203. `fsck` read a 16-shard cluster with 10,000 and 3 million files.

| Command | Small | Large |
|---|---|---|
| `flushline check DIR` | 0.12 to 0.14 s | 15.0 to 16.1 s |
| `flushline replay DIR` | 0.03 s | 0.63 to 0.64 s |
| `flushline fsck` | 0.05 to 0.08 s | 0.31 to 0.35 s |
| Writing `report.html` and `junit.xml`, by file times | at most 4 ms | 8 to 52 ms |

## Separate machines

One run each, with `--inventory`, and seed 1 unless stated. The machines are AMD EPYC VMs with a 2 ms round trip. Their traffic passes
through tunnels on their own cores, and their speeds differ by up to a factor of 2.

**3 billion files.** The command is `flushline run campaigns/nightly.toml --inventory FILE` with
`--set namespace.files=3000000000 --set namespace.seed=1 --set disk.cold_cache=true`, on 48 four-core servers, 24 two-core
load machines and an eight-core controller. All traffic is encrypted. Both runs passed with 400 failovers and no timeout. Every
operation was checked, and the final scan read every record of every replica.

| Measure | Seed 2 | Seed 3, with reused base images |
|---|---|---|
| Command to verdict | 178 s | 158 s |
| Bulk load; load and faults; final scan | 28 s; 91 s; 57 s | 8 s; 94 s; 53 s |
| Operations | 7.2 million | 7.4 million |
| Stall | p50 182 ms, p99 413 ms | p50 213 ms, p99 1,027 ms |
| Healthy latency | p50 9 ms, p99 193 ms | p50 10 ms, p99 340 ms |
| Slowest operation | 6.9 s | 13.9 s |
| Spurious elections | 2 | 2 |
| Per server | 63 bytes per file, at most 264 MiB | At most 288 MiB |

**Rebuilds.** A cluster of 8 shards on 12 two-core machines with real files and `--rebuild-delay 5` ran `flushline bench` and
32 `fs batch` clients. Four machines were destroyed in turn, among them all three on which shard 0 started. Each time, every
shard had three copies again within 17 s. No client saw an error, the slowest `fs batch` call took 0.8 s, and all 109,357
created files remained. Replacing one replica of 187.5 million files (11.8 GB) on four-core machines took 148 s from the
destruction of its machine, under the load of 16 such clients.

**Real power losses.** `campaigns/external-faults.toml` passes on six two-core machines that drop unsynced writes: 54
power losses in 9 losses of all machines together, 36 failovers and 548,000 checked operations.

**Scaling out.** `flushline run campaigns/scale-out.toml --inventory FILE` passes with default settings on one-core
machines and an eight-core controller. For 64 shards, its files, clients, rate and faults are divided by four.

| Servers + load machines | Shards | Seed | Operations/s | Healthy p50, p99 | Slowest | Stall p50 | Failovers | To `pass` |
|---|---|---|---|---|---|---|---|---|
| 192 + 58 | 64 | 1 | 250,000 | 37 ms, 533 ms | 6.9 s | 301 ms | 100 | 37 s |
| 192 + 58 | 64 | 2 | 250,000 | 37 ms, 680 ms | 5.4 s | 303 ms | 100 | 37 s |
| 768 + 231 | 256 | 1 | 1,000,000 | 156 ms, 950 ms | 15.5 s | 311 ms | 400 | 112 s |
| 768 + 231 | 256 | 2 | 1,000,000 | 161 ms, 918 ms | 15.6 s | 320 ms | 400 | 107 s |

The rates are the offered load, not a peak. With 64 shards the controller used 1.8 GB. The rest of this paragraph and the rows with
256 shards are from a build before datagrams and the current backlog rule. Those runs checked 20 million operations each. The verdict came about
80 s after the load, the controller used 10 GB, and 37 and 26 leaders changed without a fault. With the nightly's Zipf
exponent of 0.99, the 64 shards pass at 150,000 operations/s; at 175,000, operations on the most popular shard time out.
The current build passes `flushline sim campaigns/scale-rehearsal.toml --seed 1`, which simulates the 1,000 machines, with a healthy p50 of 97 ms.

## Scale failures

`flushline run campaigns/NAME.toml`: 16 shards, 4,000 clients, seed 1. One run each on a 32-core AMD EPYC VM, beside two soaks.

| Campaign | Verdict | Measured |
|---|---|---|
| `fsync-freeze` | `pass`, 77 s | 20 freezes with 2,000 to 4,000 parked fsyncs; 1 thread; other shards' p99 at 0.9 times its fault-free value; every fsync within 319 ms of the election or thaw; no leaked descriptor |
| `rename-storm` | `pass`, 35 s | 23,700 renames/s, 92% cross-shard; a chain of depth 8 or more at all 15 power losses; slowest operation 2.6 s |
| `flush-window` | `pass`, 24 s | 9 disks with 10,000 pending writes, up to 9,860 of them overwrites; all 27 crashes replayed |
| `mixed-faults` | `pass`, 17 s | 38 faults; 30 failovers; slowest operation 3.2 s |
| `maintenance` | `pass`, 7 s | 48 steps at 40,000 operations/s; no client error |
| `overload` | `pass`, 29 s | 4.6 times the peak of 43,600/s; results at 100% of it; recovery in 0.2 s; 101 MiB; no election |

`rename-storm` **needs about 12 uncontended cores,** on which seed 3 passes with a slowest operation of 2.2 s.
On a slower machine its most popular name is overloaded, the slowest
operation exceeds the 5 s limit, and the run is `inconclusive`. `flush-window` sets `store.batch_mutations = 1`, so that
each mutation is a write of its own.

That table is from release 0.1.0. A later build, from before the batch data path, passes `fsync-freeze` on 22 cores, with 8 threads in each server, and `flush-window` and
`overload` on 12. On 8 cores, with one fault of each kind, `fsync-freeze` recovered every fsync within 170 to 294 ms in three runs, one of
which had a spurious election. On 12 cores of a busy machine, `rename-storm` was `inconclusive` with seeds 11 to 15, and the release with seed 14.

`cargo run --release -p flushline-replica --example unwind_waiters`, three runs, per waiter:

| Parked fsyncs | Thaw | Disconnect |
|---|---|---|
| 2,000 | 0.74 to 1.12 µs | 45 to 53 ns |
| 20,000 | 1.03 to 1.69 µs | 49 to 80 ns |
| 60,000 | 1.13 to 1.69 µs | 86 to 126 ns |

## Replication

Measured on a shared 32-core AMD EPYC machine. The stalls are from one `flushline run` each, at a load average of 70 to
110, of `campaigns/smoke.toml` with its faults replaced by 60 of one kind. Neither run had a spurious election.

| Fault on the leader | Client stall p50 | Maximum |
|---|---|---|
| `power-loss` | 273 ms | 324 ms |
| `kill` | 30 ms | 51 ms |

`cargo run --release -p flushline-consensus --example replication_cost` gives the CPU time of all three replicas
together, with their stores and without system calls. The ranges are those of four runs.

| Operation | Time | Messages |
|---|---|---|
| Entry with a 200-byte value, alone | 16 to 22 µs | 4 |
| Such an entry in a batch of 64 | 7 to 11 µs | 0.06 |
| Read round | 0.6 to 1.2 µs | 2 |

## Throughput

Sync operations per second on `flushline cluster up --shards N`: three replicas on real files, every answer checked.
Median and range of three runs on an idle VM with 32 AMD EPYC cores. On one shard, the leader's thread is the limit.

`flushline bench create lookup --count 1500000 --outstanding 8000 --threads 4 --interface driver`, on one shard:

| Operation | Per second | p99 | The leader's thread, per operation |
|---|---|---|---|
| Create, in one directory | 168,000 (158,000 to 218,000) | 60 to 79 ms | 4.5 to 6.2 µs |
| Lookup, uniform over those files | 667,000 (640,000 to 703,000) | 17 to 22 ms | 1.4 to 1.5 µs |

Three more runs, beside a campaign, gave 91,000 to 218,000 creates/s and 588,000 to 763,000 lookups/s. The slowest creates were on a VM that
waited for its host's CPUs. The following figures are those of release 0.1.0.

| Shards | `flushline bench` with | Outstanding | Per second | p99 |
|---|---|---|---|---|
| 1 | `create --count 2000000`, in one directory | 500 | 122,000 (118,000 to 127,000) | 11 ms |
| 1 | `lookup --count 2000000`, uniform over those files | 500 | 304,000 (292,000 to 329,000) | 2.7 ms |
| 1 | `create --count 1000000 --directories 256` | 500 | 120,000 (119,000 to 128,000) | 11 ms |
| 1 | `lookup --count 1000000 --directories 256` | 500 | 291,000 (273,000 to 315,000) | 2.8 ms |
| 1 | `create --count 30000` | 500 | 135,000 (117,000 to 153,000) | 9.0 ms |
| 1 | `lookup --count 30000` | 500 | 393,000 (313,000 to 461,000) | 2.4 ms |
| 16 | `cross-shard-rename --count 1000000 --directories 256 --outstanding 8000 --threads 2` | 8,000 | 173,000 (136,000 to 201,000) | 100 ms |
| 16 | `directory-move --count 50000 --directories 256` | 500 | 18,500 (12,500 to 19,700) | 62 ms |

`campaigns/saturation.toml` offers the nightly mix on shared connections, and checks every served operation. With
`--set load.ops_per_s=1000000 --set phases.0.duration_s=6`, the same VM serves 814,000 to 883,000 operations/s in three runs of
seed 1. The clients refuse the other 11 to 18%, so the verdict is `inconclusive`. The latency is p50 32 to 51 ms and p99 2.4 to 3.2 s.
Release 0.1.0 passed the full 20 s at 600,000 operations/s.

`campaigns/machine-overload.toml` offers 48 shards several times what 32 cores can serve. **It is not known to pass.** One run
had 24 shards, 4,000 clients and a fifth of the rates, on 12 cores of a busy machine. With 4 times its peak of 99,000 operations/s scheduled,
results stayed at 90% of the peak and no operation timed out. But 34 leaders changed without a fault, and the latency had not
recovered after 7 s.

## Client interfaces

Operations per second from `flushline bench --interface I --count C --outstanding N --directories 8` on the default
`flushline cluster up`. The headings give I, C and N. Median of three runs on an idle VM with 32 AMD EPYC cores.

| Operation | client, 50,000, 500 | client, 1,000, 8 | batch, 1,000, 8 |
|---|---|---|---|
| create | 180,000 | 6,200 | 3,700 |
| lookup | 540,000 | 25,000 | 12,000 |
| getattr | 610,000 | 26,000 | 12,000 |
| readdir | 75,000 | 15,000 | 7,100 |
| statfs | 600,000 | 26,000 | 10,000 |
| setattr | 180,000 | 6,300 | 3,900 |
| setxattr | 200,000 | 6,600 | 4,000 |
| getxattr | 700,000 | 27,000 | 7,400 |
| listxattr | 570,000 | 28,000 | 7,400 |
| removexattr | 200,000 | 6,500 | 4,000 |
| open-close | 100,000 | 3,400 | 2,400 |
| unlink | 170,000 | 6,600 | 3,900 |
| symlink | 180,000 | 6,000 | 4,000 |
| readlink | 630,000 | 27,000 | 7,600 |
| mkdir | 67,000 | 3,000 | 2,100 |
| rmdir | 68,000 | 3,200 | 2,100 |
| link | 160,000 | 6,200 | 3,800 |
| rename | 150,000 | 6,000 | 4,000 |
| cross-shard-rename | 51,000 | 2,200 | 1,700 |
| directory-move | 33,000 | 1,700 | 1,400 |

The client names inodes by id. `fs batch` resolves a path of three components.

## Paths and the mount

Three alternating runs of each version on an idle VM with 32 AMD EPYC cores and Linux 6.18, on `flushline cluster up --shards 4`
with three replicas on one disk. The mount is a default one by root.

| Measure | Release 0.1.0 | Now |
|---|---|---|
| `fs batch`, 2 ms delay: `stat` at depth 1, ms | 2.59, 2.61, 2.65 | 2.63, 2.64, 2.68 |
| `fs batch`, 2 ms delay: `stat` at depth 12, ms | 29.9, 29.9, 30.2 | 2.96, 2.97, 3.07 |
| `fs mkdir -p` of 100 levels, s | 1.99, 2.08, 2.15 | 0.22, 0.23, 0.24 |
| `fs batch`: creates/s at depth 12 | 319, 350, 373 | 625, 692, 707 |
| The same with `--concurrency 256` | | 16,100, 16,200, 17,600 |
| Mount: `stat` at depth 12, ms | 7.6, 8.0, 8.3 | 2.1, 2.2, 2.3 |
| Mount: creates/s of one thread | 263, 263, 268 | At most 435, 460, 471 |
| Mount: creates/s of 64 threads | 5,900, 6,100, 6,400 | At most 9,600, 9,700, 11,200 |
| `flushline bench create --outstanding 64 --directories 64 --count 30000`, per s | 25,600, 30,200, 31,100 | 26,800, 28,500, 28,500 |

For the first two rows, all requests passed a TCP proxy that delayed them by 2 ms, and each figure is the median of 50 calls.
The `stat` on the mount is the mean
of a loop on one file. Each creating thread calls `open` with `O_CREAT | O_EXCL` and `close` in its own directory below
the mount's root. Those two rows are upper bounds, from a build whose create did not wait for the open to be saved.

The last row creates by inode id, and so bounds what 64 threads can reach with sync replies. The mount's process uses 0.9 to 1 ms
of CPU time per create, mostly in the kernel, which sends it eight FUSE requests for each.

## Transport and history

The nightly with fault counts of 40, 8, 8, 8, 5, 2 and 1 and `require.failovers = 94` shows the effect of
[batching](../docs/spec/transport.md#batching). These are three runs each with seed 1, on idle VMs with 32 AMD EPYC cores. All passed.

| Cores | Healthy p50 | Healthy p99 | CPU per operation |
|---|---|---|---|
| 32 | 2.3 to 2.4 ms | 11.1 to 11.5 ms | 176 to 183 µs |
| 8, with `taskset -c 0-7` | 15 to 17 ms | 114 to 193 ms | 95 to 97 µs |

Thread CPU time on a shared 32-core AMD EPYC machine at a load average of 50 to 90.
`cargo run --release -p flushline-transport --example echo` gives the listener's cost over loopback TCP, in three runs:

| Per 80-byte request and reply | Plain | TLS |
|---|---|---|
| 1 connection, 1 request outstanding | 11 to 16 µs | 11 to 22 µs |
| 4,000 connections, 1 each | 13 to 15 µs | 17 to 20 µs |
| 8 connections, 64 each | 0.24 to 0.30 µs | 0.23 to 0.35 µs |
| A new connection for each | Not measured | 0.30 to 0.32 ms |

`cargo run --release -p flushline-history --example measure_history DIR`, once, on a nightly with 101 million records in
1.17 GB: a server record costs 0.12 µs to write, and a client record 0.39 µs.

## Disk model

Measured on a shared 32-core AMD EPYC machine under Linux 7.3. The rates are per second of CPU time on one core, from
three runs of `cargo run --release -p flushline-disk --example large_window -- WRITES STATES`.

| Pending writes | Sampled states/s | Verified states/s | Size of a state |
|---|---|---|---|
| 10,000 | 20,600 to 34,800 | 3,600 to 5,500 | 45 kB |
| 100,000 | 1,760 to 2,080 | 332 to 354 | 450 kB |

`FLUSHLINE_CRASH_COUNT=500 cargo test --test filesystems`, as root, with a 4 KiB atomic unit. A crash fails if the image
does not mount, fails its fsck or lacks an fsynced file.

| File system | Crashes | With lost writes | Fsynced files | Failures |
|---|---|---|---|---|
| ext4 | 500 | 409 | 17,274 | 0 |
| XFS | 500 | 368 | 9,807 | 0 |
| ext4, `barrier=0` | 500 | 465 | 30,440 | 413 |

With a 512-byte unit, a torn metadata block left 1 of 300 ext4 images and 1 of 500 XFS images unmountable.
Repeating that XFS schedule with the `uniform` strategy failed on 11 of 45 disks.

## Store

`cargo run --release -p flushline-store --example one_shard -- --files 187500000 --directory /dev/shm`: one replica's
store on one thread of a shared 32-core AMD EPYC machine. One run, seed 1. The disk is a
file in memory, so the times include no device latency.

| Measure | Result |
|---|---|
| Bulk load, generation included | 2.3 million files/s; 62.9 bytes per file |
| 20 million scattered mutations | 181,000/s; 691 bytes written each; then 69.2 bytes per file, and at most 69.4 |
| Background work per 250 mutations | p99 6 ms, maximum 29 ms |
| Peak resident memory | 613 MiB |
| Open after a power loss, 10 times | 20 to 34 ms, reading 17 to 21 MiB; then 2 to 32 ms to apply the log again |

With `--files 5000000 --mutations 500000`, three runs gave 245,000 to 399,000 lookups/s among 10,000 names and 82,000 to
127,000 creates/s. `flushline explore DIR --jobs 1 --states 300` ran 5,600 to 9,700 recoveries/s on the crashes of the
embedded campaign.

## Checker

`flushline check DIR --jobs 8` on simulated histories of seed 1 with 1 million files, decoding and final scans included. Release
0.1.0 recorded them, so they lack the events of the newer audits, and their clients were divided among 33 streams. The first is
2.5 s of `campaigns/saturation.toml`. The second is 14 s of 200,000 operations/s, in which the flushes of one shard stall for 12 s.
Three runs each, on a shared 32-core AMD EPYC machine at a load average of 55 to 60.

| Shards | Operations | Wall time | Operations/s | CPU per operation | Resident memory, with mapped streams |
|---|---|---|---|---|---|
| 16 | 2.0 million | 4.2 to 6.2 s | 320,000 to 480,000 | 8.7 to 9.1 µs | 1.1 GB |
| 64 | 2.8 million | 8.5 to 13.6 s | 210,000 to 330,000 | 9.9 to 10.6 µs | 1.2 GB |

A simulated history with all current events, of 15 s of the nightly's load on 2 million files with 60 leader power losses, has
1.2 million operations. With 4 threads, a release build without link-time optimization needs 12 to 13 µs of CPU per operation and
290 to 305 MiB. That is from three runs on the same machine, at a load average near 100.

A faster load makes the verdict later; the backlog is in the files. With six agents on that machine and
`run campaigns/saturation.toml --inventory FILE` at 80,000 operations/s on 1 million files for 8 s, the controller
uses 10.3 to 10.5 µs of CPU per operation until the load ends, and 12.6 to 12.7 µs in all.

## Scenarios

The 584 cases of `scenarios/`, with 2,628 disk crashes: one run each, seed 0, dev profile, on a shared 32-core AMD EPYC
machine at a load average near 130.

| Command | Time |
|---|---|
| `flushline scenario scenarios --jobs 1` | 3.6 s |
| `flushline scenario scenarios --driver process --jobs 5` | 107 s |

## Simulator

`flushline sim --seeds 710000..765000`, in two parts, passes with 1,023,614 verified failovers and 25 spurious elections, and
all 23 crash points fire. On a 32-core AMD EPYC VM it ran at 102 to 105 failovers/s per core, checker included.

## A directory of 10 million entries

`FLUSHLINE_DIRECTORY_ENTRIES=10000000 cargo test --all-features --test large_directory -- --nocapture`: one shard of three
replicas on real files, through the public client. One run on a shared 32-core AMD EPYC machine.

| Measure | Result |
|---|---|
| Sync creates, 1,024 at a time | 140 s, or 71,000/s |
| One listing, which waits for a mutation between any two pages | 31 s, or 319,000 entries/s |
| Creates, renames and unlinks in the directory meanwhile | 949,431 |

Each of the 10 million names appeared exactly once and in order, along with 26,081 names that existed only briefly.

## Minimization

`flushline minimize DIR --violation PROMISE --jobs 2`, on seed 0 of the embedded campaign. The third column is the seed
that gave the result. Steps include sleeps; the last column counts the lines of `flushline explain DIR --violation PROMISE`.
Every scenario fails with its mutant and passes without it. One run of a release build, on a shared 32-core AMD EPYC
machine.

| Mutant | Promise | Seed | Steps before | Steps after | Seconds | Lines |
|---|---|---:|---:|---:|---:|---:|
| `early-sync-reply` | `durability` | 0 | 66 | 1 | 0.7 | 17 |
| `early-lock-release` | `dependency` | 0 | 1,471 | 3 | 5.0 | 17 |
| `abort-on-timeout` | `atomicity` | 1 | 1,039 | 4 | 5.5 | 9 |
| `reordered-overwrite` | `reachability` | 0 | 917 | 1 | 1.0 | 19 |
| `success-while-frozen` | `barrier` | 15 | 582 | 8 | 21.9 | 15 |

## Reports

The 707 kB `report.html` of a 400-failover run opens in 1.55 to 1.69 s, of which a blank page takes 0.9 to 1.1 s: three runs
of `chromium --headless --screenshot`, on a shared 32-core AMD EPYC machine at a load average of 25.
