# Measurements of several commits up to `8cea658c`

The [performance page](../docs/performance.md) again cited many builds, and now has the figures of one commit. These are the figures that it had at `8cea658c`,
and those that other pages had.

Each section names the build that it measured. Unless it says otherwise, the machine is an idle VM with 32 AMD EPYC cores. Separate
machines are AMD EPYC VMs with a 2 ms round trip. Their traffic passes through tunnels on their own cores, and their speeds differ by up
to a factor of 2. [Earlier figures](release-measurements.md) have their own entry.

## The nightly

Commit `c2bf33dc` ran `flushline run campaigns/nightly.toml --seed N` with seeds 311 to 313. On one machine the campaign has no witnesses.
Each run passed with 400 verified failovers, and had no timeout, refusal or spurious election.

| Measure | Range of the three runs |
|---|---|
| Command to verdict | 83.2 to 83.6 s |
| Stall after a power loss | p50 133 to 134 ms, p99 175 to 291 ms |
| Healthy latency | p50 2.7 ms, p99 27 to 30 ms |
| CPU time; in servers | 1,015 to 1,029 s; 696 to 706 s |
| Largest server | 180 to 199 MiB |

An idle server answers at once, and a busy one batches. So the same campaign also fits on 8 cores, where commit `d97c504b` passed with seed 223
in 100 s, with a healthy p50 of 61 ms. That commit did not pass `campaigns/nightly-10x.toml` on 32 cores: with seed 221 it had no verdict after 200 s.

## 3 billion files

Commit `07f9da71` ran `flushline run campaigns/nightly.toml --inventory FILE` once, with `--set namespace.files=3000000000 --set disk.cold_cache=true`
and seed 23, on 48 four-core servers and 24 two-core load machines. Their hosts took 9% of the servers' cores during the load. All traffic was encrypted,
every operation was checked, the final scan read every record of every replica, and every crash was replayed. A server stores 63 bytes per file.

| Measure | Value |
|---|---|
| Command to `pass` | 122 s |
| Bulk load; load and faults; final scan | 23 s; 86 s; 8 s |
| Stall after a power loss | p50 164 ms, p99 424 ms |
| Healthy latency | p50 12 ms, p99 103 ms |
| Slowest operation; net of the outages of its shards | 4.9 s; 1.9 s |
| CPU time; in servers | 3,506 s; 1,035 s |

`campaigns/nightly-10x.toml` does not pass on these machines: with seed 22 it served 594,000 of its 800,000 operations/s.
The journal has [their time tables](time-tables.md).

## Overload

`campaigns/machine-overload.toml` offers 2,000,000 operations/s to 48 shards on one machine. It requires 90% of the peak throughput, no timeout, no spurious
election, and a recovery within 5 s. It passed all three runs: seeds 921 and 922 at commit `38e2eed`, and seed 924 at `198a4dc`. Seed 923 passed with
3,500,000 operations/s at the first of these.

Commit `c2bf33dc` passed `campaigns/greedy-job.toml` with seeds 311 to 313. One [job](../docs/spec/fairness.md) offered 3.6 to 4.0 times its shard's peak of 170,000 to 190,000 operations/s.
No operation of the two light jobs was refused or timed out. The campaign requires a p99 below 50 ms.

| Light job | Operations/s | p50 | p99 | Maximum |
|---|---|---|---|---|
| Mostly reads | 400 | 6.9 to 7.2 ms | 18.7 to 20.9 ms | 28.9 to 32.4 ms |
| Mostly sync creates | 2,000 | 11.6 to 12.1 ms | 25.2 to 27.5 ms | 36.9 to 41.2 ms |

## A job's start

In `campaigns/job-start.toml`, 4,000 clients with [leases](../docs/spec/leases.md) each resolve the same 2,000 paths, through a power loss of the root's leader.
Commit `c2bf33dc` passed it with seeds 311 to 313. The margin to the required 15 s is narrow.

| Measure | Range of the three runs |
|---|---|
| Until the last client finishes | 13.1 to 14.6 s |
| Command to verdict | 19.2 to 20.1 s |
| Checked operations | 55.9 to 57.1 million |
| Stall after the power loss | 418 to 428 ms |
| Latency of the writer in one of the job's directories | p50 10 to 13 ms, p99 631 to 799 ms |

## Scaling out

Commit `366082a` passed `flushline run campaigns/hot-directories.toml --inventory FILE` on 250 machines, in one run: 300,000 operations/s
for five minutes, at a Zipf exponent of 0.99. It checked 90 million operations and replayed all 572 crashes. The verdict came 9 s after
the load, and the controller needed 303 MiB.

`campaigns/scale-out.toml` offers 1,000,000 operations/s to 768 servers, with 400 failovers. Release 0.2.0 ran it on 1,000 machines of one core.
Commit `e8fd1b8` ran its 999 agents on 87 machines with 680 cores, and has no result on 1,000. Each row is one run with seed 1.

| Build | Zipf exponent | Healthy p50, p99 | Slowest | Controller's memory | Verdict |
|---|---|---|---|---|---|
| 0.2.0 | 0.5 | 156 ms, 950 ms | 15.5 s | 10 GB | `pass` in 112 s |
| `e8fd1b8` | 0.5 | 123 ms, 557 ms | 8.6 s | 951 MiB | `pass` in 39 s |
| `e8fd1b8` | 0.99 | 144 ms, 1,409 ms | 11.2 s | 722 MiB | `inconclusive` in 63 s, because 1.4% were refused |

At 0.99 the busiest shard is offered almost as much as one leader can execute, and more than one thread can check during the run.

## Rename storm

Commit `fbe2fdf` passed `flushline run campaigns/long-rename-storm.toml --inventory FILE --set load.conflict_percent=0.3` with seed 1 on 48 two-core servers: 44.9 million
operations and 178 failovers in ten minutes. No operation timed out, 0.3% were refused, and one election was spurious.

## Rebuilds

Release 0.2.0 ran 8 shards on 12 two-core machines with real files and `--rebuild-delay 5`, under `flushline bench` and 32 `fs batch`
clients. Four machines were destroyed in turn. Each time, every shard had three copies again within 17 s. No client saw an error, and the
slowest call took 0.8 s. Replacing one replica of 187.5 million files (11.8 GB) on four-core machines took 148 s.

No rebuild of that size has completed under 50,000 mutations/s. At commit `6be31ac8` on 32 cores, `flushline run campaigns/large-rebuild.toml`
was stopped after 190 s, with the replica still unhealthy and up to 576,000 operations pending.

## Site outages

Commit `6be31ac8` ran each campaign once with `flushline run FILE --inventory inventory.toml`, on 16 loopback agents of one machine with 32 cores.
Both passed at 80,000 operations/s, and no operation timed out.

| Campaign | Service after the return of power | All replicas and witnesses healthy |
|---|---|---|
| `site-outage.toml` | 0.62 s | 7.6 s after power, including the rebuild delay of 5 s |
| `site-outage-old-disks.toml` | 0.44 s | 0.4 s after the late machine's return |

## Throughput

`flushline bench create lookup --count 2000000 --outstanding 8000 --threads 4 --interface driver` ran on 32 idle EPYC cores against
`flushline cluster up --shards 1`, with three replicas on real files. Every answer is checked. Each cell has the median and range of three runs.
The instructions are those of `scripts/count-instructions`, whose creates are spread over many directories. They were counted on a busy machine,
in a build with frame pointers.

| Operation | Per second | p99 | The leader's instructions per operation |
|---|---|---|---|
| Create, in one directory | 306,000 (213,000 to 336,000) | 42 to 61 ms | 30,000 |
| Lookup, uniform over those files | 1,258,000 (891,000 to 1,318,000) | 10 to 16 ms | 12,600 |

## One directory

`campaigns/hot-directory.toml` does not pass. Of 520,000 operations/s offered, a build close to `58577053` served 233,000 with seed 303. With seeds 301 and 302 it served
181,000 and 178,000, while the host took a sixth of the CPU time. The rest is refused, because the leader's main thread is saturated. `hot-directory-mixes.toml` overloads it too.

At `3c1a2655`, on a busy machine, creates in a directory of 98 million entries ran at a tenth of their rate in one of a million.
The journal has [the time table and the causes](hot-directory-leader.md).

## Other systems

Three replicas on one disk and on loopback, with fsync and 500 outstanding operations. Median and range of three
alternating runs, each on a new cluster.

| System | Creates/s | Linearizable reads/s | Server CPU per create |
|---|---|---|---|
| Flushline, one shard, one directory | 133,000 (121,000 to 135,000) | 318,000 (310,000 to 322,000) | 16 µs |
| ZooKeeper 3.8.0 | 13,800 (4,600 to 14,500) | 7,700 (7,300 to 7,900) | 650 µs |
| etcd 3.4.23 | 8,100 (7,800 to 8,100) | 33,500 (26,100 to 36,900) | 1,400 µs |
| CephFS 16.2.15, one rank | 2,400 (2,300 to 2,400) | 14,500 (13,500 to 14,700) | 1,010 µs |

Release 0.1.0 ran `flushline bench create lookup --count 1000000`. The others are Debian 12's packages, not the newest releases.

| System | Create | Read | Duration |
|---|---|---|---|
| etcd | A transaction that adds values of 16 and 128 bytes | `get`, over 1,000 keys | 6 s each |
| ZooKeeper | A transaction that adds values of 16 and 128 bytes | `sync` and `get`, over 1,000 keys | 6 s each, after a 12 s warm-up |
| CephFS | `create` and `fsync`, from 500 libcephfs processes with a directory each | `stat` with a cold client cache | 10 s; under 2 s for reads |

## The mount

`scripts/measure-mount /usr/lib/python3.11 MOUNTPOINT` uses a tree of 1,501 entries. It ran as root on 32 idle cores with Linux 6.18, against 4 shards of 3 replicas. ceph-fuse 16.2.15 had one metadata
server and one unreplicated OSD, and replies before it has saved a mutation. Median and range of three alternating runs:

| | Flushline | ceph-fuse | Flushline's speed |
|---|---|---|---|
| First `ls -lR`, s | 1.47 (1.45 to 1.58) | 2.12 (2.04 to 2.18) | 1.4 times |
| `find`, ms | 61 (61 to 63) | 216 (199 to 216) | 3.5 times |
| `du -s`, ms | 233 (218 to 242) | 573 (533 to 576) | 2.5 times |
| `rsync -an`, ms | 252 (250 to 262) | 483 (457 to 515) | 1.9 times |
| Missing name, nine components, µs | 673 (617 to 757) | 1,142 (1,035 to 1,179) | 1.7 times |
| `stat`, nine components, µs | 702 (681 to 754) | 1,208 (1,198 to 1,286) | 1.7 times |
| `cp -a --attributes-only`, s | 7.1 (7.1 to 7.9) | 3.0 (2.9 to 3.0) | 0.4 times |
| `rm -rf`, s | 2.4 (2.4 to 2.6) | 1.9 (1.8 to 1.9) | 0.8 times |

| Median latency, ms | The library, by id | Mount, two components | Mount, nine components | ceph-fuse, two components |
|---|---|---|---|---|
| Create | 1.16 | 1.75 | 2.25 | 0.88 |
| Rename | 1.20 | 1.86 | 3.27 | 1.15 |
| Unlink | 1.12 | 1.62 | 2.40 | 0.78 |

The library's column is from `flushline bench create rename unlink --count 300 --outstanding 1 --threads 1`.

## Client interfaces

Release 0.1.0 ran `flushline bench --interface I --count C --outstanding N --directories 8` on the default `flushline cluster up`. The
headings give I, C and N, and each cell is the median of three runs in operations per second. The client names inodes by id, and
`fs batch` resolves a path of three components.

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

## Backup and restore

Builds of release 0.2.0 were measured on a shared 32-core AMD EPYC machine with a load average of 90 to 130, so they include much waiting for
a core. Disks and backups were on tmpfs, and each shard had three replicas.

| Namespace | Backup size | `cluster backup` | `cluster restore`, until it serves |
|---|---|---|---|
| 100,000 files on 16 shards; development build | 4.2 MiB | Median 0.16 s and maximum 0.37 s in 40 runs | 1.2 to 1.5 s in three runs |
| 60 million files on 2 shards; release build without link-time optimization, one run | 3,243 MiB | 27 s, with 41 MiB of memory | 26 s, with 60 MiB in the command and 142 MiB in the agent |

The large cluster was a `flushline run` with 2,000 operations/s. Both commands are limited by one core per shard: a follower
sent about 90 MiB per CPU second, and the agent restored about as much. The backup command itself wrote 570 MiB per CPU second.

For the pause, one `fs batch` client created files one after another on the small cluster:

| Measure, over 40 backups | Median | Maximum |
|---|---|---|
| The cut, as the command prints it. It includes the pause and the flush after it. | 13 ms | 25 ms |
| The slowest create during a backup | 16 ms | 36 ms |
| The slowest create in an equally long period after it | 14 ms | 28 ms |

While 100 further backups were killed at random times, the slowest create took 70 ms.

`flushline run campaigns/backups.toml` passed in 85 s with a development build. The checker accepted 138 restored backups,
all with a transaction in doubt at their cut, across 110 failovers.

## Run directory

With commit `01eba3d`, the nightly's run directory takes 2.3 GB. With release 0.2.0, [packing](../docs/spec/formats.md#packing) the crash records of an eighth of the nightly
reduced its directory from 270 MB to 172 MB, for 3.4 to 4.6 µs of CPU time per operation.

## Recording inputs

`run --record-inputs` costs the servers 4 to 18% more CPU time, and writes about 900 bytes per operation. That is from three
pairs of runs with 4 shards and 20,000 operations/s, using a development build of release 0.2.0 on a shared 32-core AMD EPYC machine.
One recorded nightly (seed 9002) passed in 104 s and wrote 15 GB of inputs. `replay --replica all` re-executed all 48 replicas identically.

## Crash tests

`flushline crash-test crash-tests/NAME.toml --jobs 8`, with the [settings](../docs/manual/crash-test.md#shipped-examples) that make each program
safe in the last column. One run each of release 0.2.0, seed 1, on a shared 32-core AMD EPYC machine at a load average
of 63 to 119. The time to a violation includes its reduction. The last two rows use `--states 200`.

| Name | Violation with the defaults | States that pass |
|---|---|---|
| `sqlite` | State 9, after 3.2 s | 5,000, with 32 jobs as below |
| `git` | State 5, after 3.9 s | 5,000, at 35/s |
| `valkey` | State 11, after 5.8 s | All 1,474, at 18/s |
| `nats` | State 2, after 5.0 s | 5,000, at 27/s |
| `etcd-first-start` | State 11, after 69 s; a failing check waits 15 s | It has no safe setting. |
| `postgresql` | None | 200, at 17/s |
| `etcd` | None | 200, at 4/s |

`SYNCHRONOUS=EXTRA flushline crash-test crash-tests/sqlite.toml --seed N` checks 5,000 states with the default of 32 jobs.
Its rate depends on what else the machine runs:

| Load average, the test included | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 34 to 58 | 406 states/s | 229 states/s | 371 states/s |
| 63 to 118, beside the tests above | 67 states/s | 166 states/s | 188 states/s |

## Failover tests

Commit `d97c504b` ran `flushline failover-test --jobs 32` on `failover-tests/etcd.toml` with four times its counts, Debian's etcd and seeds 121 to 123.
Each run passed 400 failovers in 50 to 57 s. Of its 920 disk crashes, 84 to 87% had a pending write.

## Soak

Release 0.1.0 passed `flushline run campaigns/soak.toml`: one hour, 719 failovers and 10.8 million checked operations, on a shared
32-core AMD EPYC machine. Each cell is the mean anonymous resident memory over five minutes, sampled every 7 s.

| MiB, from minute | 10 | 20 | 30 | 40 | 50 | 55 |
|---|---|---|---|---|---|---|
| Controller | 45.2 | 46.3 | 46.1 | 46.3 | 47.0 | 46.7 |
| Agent | 399 | 411 | 406 | 410 | 413 | 409 |
| Load process | 4.1 | 4.3 | 4.4 | 4.4 | 4.4 | 4.4 |
| Three servers that never restart | 55 to 56 | 56 to 59 | 59 to 62 | 60 to 63 | 60 to 64 | 60 to 65 |

Two of those servers level off by minute 40; the third gains 2 MiB after it. After three times as many operations they
have 64 to 68 MiB. Descriptor counts stay constant, and every sample of the compaction backlog is below 0.1 MB.

A long run disables transparent huge pages. With them, as on other machines, a server needs about 90 MiB. The checker's
[temporary files](../docs/spec/checker.md#memory) reach 106 MiB, and its final scans take more memory for some seconds after the load.

Commit `c1fe9f8` served 60,543 short-lived clients and their 1.9 million calls in one hour, on real files and without an error. The servers
stayed at 40 to 49 MiB, their descriptors and files did not grow in number, and the disk use went from 829 to 841 MiB.

## Components

These figures of release 0.1.0 are from a shared machine. An example runs with `cargo run --release -p flushline-CRATE --example NAME`.
The journal has the [methods](release-measurements.md#disk-model).

| Component | Command or example | Result |
|---|---|---|
| Store | `one_shard`, with 187.5 million files, at commit `122832d0` | It takes 63 to 69 bytes per file and 613 MiB of memory, and opens in 20 to 34 ms after a power loss. |
| Disk model | `large_window`, with 10,000 pending writes | One core samples 20,600 to 34,800 states/s and verifies 3,600 to 5,500. |
| Transport | `echo`, with 4,000 connections | A request and its reply cost the listener 13 to 15 µs, or 17 to 20 µs with TLS. |
| Large directory | `FLUSHLINE_DIRECTORY_ENTRIES=10000000 cargo test --all-features --test large_directory` | One directory takes 71,000 creates/s, and lists 319,000 entries/s while it changes. |
| Offline checks | `flushline check DIR` and `flushline replay DIR`, on a nightly | They take 15 to 16 s and 0.6 s. |
| Minimization | `flushline minimize DIR --jobs 2`, on five mutants | It reduces 66 to 1,471 steps to between 1 and 8, in 0.7 to 22 s. |

## Overlapping outages of a striped directory

Commit `198a4dc` passed `flushline run campaigns/striped-directory.toml` with each of three seeds, in 109 to 110 s on 32 idle AMD EPYC cores. The campaign
needs spare cores: on a busy machine the stripe wait reached 1.4 to 2.9 s, and the verdict was `inconclusive`.

| Seed | Stripe wait p50 | Maximum | Slowest operation, net of outages |
|---|---|---|---|
| 1 | 116 ms | 400 ms | 2.5 s |
| 2 | 107 ms | 621 ms | 2.3 s |
| 3 | 112 ms | 518 ms | 1.9 s |

## Random configurations of the simulator

Of the seeds `600000..605000`, 96.4% passed and 180 were inconclusive. One was a false violation, whose cause is
[fixed](long-sweeps.md).

## Code coverage of the simulator

Without their components, seeds 0 to 359 of the embedded campaign execute the following share of the code. A development build runs 300 seeds in a
minute on four threads of a busy 32-core AMD EPYC machine.

| Crate | Branches | Lines |
|---|---:|---:|
| `namespace` | 97.7% | 99.1% |
| `client-core` | 94.4% | 98.2% |
| `replica` | 90.1% | 96.8% |
| `relay` | 88.0% | 99.6% |
| `consensus` | 86.9% | 96.7% |
| `store` | 83.5% | 92.1% |
| Together | 88.4% of 2,980 | 95.8% of 13,875 |

## Handover of a slow leader

These times are from the simulator, with one
shard at 100 operations/s, a network fault on its leader, and seeds 1 to 16:

| Fault | Time until a new leader: median; maximum |
|---|---|
| `max_delay_ms = 40` | None within 20 s |
| `max_delay_ms = 50` | 2.4 s; 8.3 s |
| `max_delay_ms` of 60, 80 or 200 | 1.5 to 1.7 s; 2.0 s |
| `loss_percent = 1` | 8.0 s; 13.9 s |
| `loss_percent = 5` | 2.9 s; 4.2 s |
| `loss_percent = 20` | 2.0 s; 2.4 s |

## The cost of witnesses

These figures are from the
simulator, in virtual time, as the median of seeds 1 to 3. The latencies are those of sync creates at 1,500 per second and shard. The stall is that of
`nightly.toml` with 4 shards, 8,000 operations per second and an eighth of its faults.

| Measure | Without witnesses | With two |
|---|---:|---:|
| Create with flushes of 1 ms (p99 8 ms): p50; p99 | 5.8 ms; 13.2 ms | 6.7 ms; 13.4 ms |
| Create with flushes of 10 ms (p99 20 ms): p50; p99 | 30.6 ms; 41.2 ms | 32.1 ms; 42.0 ms |
| Requests to a shard's witnesses per second, with those flushes | | 398; 171 |
| Stall of a failover: p50 | 114.5 ms | 116.1 ms |
