# Earlier measurements

These runs of release 0.1.0 describe settings that no longer exist, or repeat a figure of
[that release](release-measurements.md) under other conditions.

## The nightly on busy machines

Seeds 8001 to 8020 pass in a row on a busier VM, in 89 to 101 s and at 156 to 189 µs per operation (`journal/acceptance.md`).

With `--set namespace.files=100000000`, seed 7021 passes on a busy VM in 127 s. Its stall is p50 287 ms and p99
363 ms, against 283 to 284 and 346 to 368 ms in the three runs before it, with 10 million files.

At a load average of 25 to 81, twelve runs with process kills gave a stall of p50 27 to 63 ms, against 20 to 21 ms
on an idle machine.

## Scaling out with linger

`campaigns/scale-out.toml`, scaled to the number of shards, on one-core machines and an eight-core
controller. Linger was a fixed batching delay: `request_ms`, `reply_ms` and `peer_ms`.

| Machines | Shards | Linger | Seed | Operations/s | Per server | Healthy p50 | Stall p50 | Failovers | To `pass` |
|---|---|---|---|---|---|---|---|---|---|
| 48 + 15 | 16 | none | 1 | 62,400 | 1,300 | | 378 ms | 25 | |
| 48 + 15 | 16 | 160, 35, 10 | 1 | 62,400 | 1,300 | 129 ms | 389 ms | 25 | 25 s |
| 192 + 67 | 64 | 160, 35, 15 | 1 | 249,500 | 1,299 | 155 ms | 576 ms | 100 | 37 s |
| 192 + 67 | 64 | 40, 10, 4 | 2 | 250,000 | 1,302 | 76 ms | 392 ms | 100 | 37 s |
| 192 + 58 | 64 | none | 1 | 62,700 | 327 | 10 ms | 363 ms | 100 | 31 s |

The machines are servers plus load machines, and the rates are the offered load, not a peak. Such a machine handles 4,000
to 9,000 packets per second, and an unbatched operation takes three. So 64 shards reach the full rate **only with linger**,
which causes most of that latency; without it, an earlier build timed out at 125,000/s.

**1,000 machines do not pass.** With 976 to 984 of those VMs, a quarter of the rate and a build that allowed a linger of
800, 35 and 20 ms, three runs kept up with the load through 390 to 400 failovers and broke no safety promise. But some operations timed out in
each, so the verdict was a `liveness` violation, without a final scan. The likely cause is links that the network lost between single machines,
which the service did not route around. At 1,000,000 operations/s the cluster fell
10 million operations behind. `journal/real-machines.md` has the details.

## Minimization

`abort-on-timeout` took 5.5 s from seed 0 in a release build. From another first seed it took 82 s, in a dev build at
a load average of 80.

## 3 billion files with release 0.1.0

`flushline run campaigns/nightly.toml --set namespace.files=3000000000 --inventory FILE` passes on
48 four-core servers, 48 two-core load machines and an eight-core controller. Each client has its own TLS connections.

| Measure | Result |
|---|---|
| Command to verdict | 1,061 s: 154 s of bulk load, 105 s of load and faults, 791 s of final scan and shutdown, 11 s of checking |
| Final scan of one replica | Median 238 s. One machine whose host was overloaded took over 770 s; the others at most 418 s. |
| Checked | 400 failovers, no spurious election; 8.0 million operations from 4,000 clients at 79,300/s; 3,243 more were refused |
| Stall | p50 333 ms, p99 798 ms |
| Latency, starting with cold block caches | Healthy: p50 19 ms, p99 1.0 s. All: p50 50 ms, p99 3.7 s, maximum 16.2 s against a deadline of 20 s |
| Per server | 63 bytes per file, at most 642 MiB of memory and 3 threads |

The page cache still held nearly all of each image from the bulk load, so these latencies include few device reads.
One run with the page cache dropped before the load used 2 shards of the same size on 6 + 6 such machines, with 4,000
clients, 10,000 operations/s and 50 failovers. Healthy latency was p50 23 ms and p99 823 ms, and the stall p50 402 ms, at
up to 3,000 device reads per second and server. It was **`inconclusive`**: 3% of the load was refused, and 554 operations
timed out.

## Mutants of release 0.1.0 in seeds 0 to 149

| Mutant | Promise | Seeds that detect it | Median seeds to detection | Maximum |
|---|---|---:|---:|---:|
| `early-sync-reply` | `durability` | 100% | 1 | 1 |
| `early-lock-release` | `dependency` | 93% | 1 | 3 |
| `early-id-grant` | `unique_ids` | 100% | 1 | 1 |
| `early-notice` | `dependency` | 100% | 1 | 1 |
| `early-vote` | `dependency` | 100% | 1 | 1 |
| `early-decision` | `dependency` | 100% | 1 | 1 |
| `hop-checks-executed-lsn` | `dependency` | 71% | 1 | 4 |
| `frontier-at-flush-completion` | `durability` | 100% | 1 | 1 |
| `acknowledge-before-flush` | `durability` | 79% | 1 | 4 |
| `unflushed-vote` | `durability` | 79% | 1 | 4 |
| `no-flush-after-recovery` | `durability` | 72% | 1 | 4 |
| `manifest-before-data` | `durability` | 47% | 2 | 10 |
| `stale-log-tail` | `durability` | 45% | 2 | 11 |
| `failed-flush-counts` | `durability` | 22% | 3 | 17 |
| `prepare-lost-at-truncation` | `atomicity` | 37% | 2 | 9 |
| `abort-on-timeout` | `atomicity` | 89% | 1 | 4 |
| `reply-not-persisted` | `exactly_once` | 99% | 1 | 2 |
| `no-cycle-check` | `namespace` | 64% | 1 | 5 |
| `stale-read` | `linearizability` | 41% | 2 | 18 |
| `success-while-frozen` | `barrier` | 15% | 5 | 14 |
| `waiter-leaks-lock` | `liveness` | 7% | 10 | 56 |
| `old-disk-votes` | `durability` | 16% | 4 | 19 |
| `reordered-overwrite` | `reachability` | 97% | 1 | 3 |
| `late-copy-executes` | `exactly_once` | 6% | 13 | 47 |
| `unsaved-retirement` | `atomicity` | 8% | 8 | 33 |

## Before the batch data path

### The nightly

Commit `981b79dc` ran `flushline run campaigns/nightly.toml` three times with seed 1. It took 87 to 88 s from command to verdict, with a
stall of 131 to 134 ms (p50) and a healthy latency of 28 to 29 ms (p99). The other configurations were last measured on an earlier, faster build.

Commit `01eba3d` ran that campaign with seeds 9001 to 9010, and with seeds 9021 to 9030 on ten VMs of 8 cores.
Seed 9031 ran with `--set load.connections=isolated`. The figures are those of the runs that passed, each with 400 verified failovers.

| Measure | 32 cores | 32 cores, isolated clients | 8 cores |
|---|---|---|---|
| Runs that passed | 10 of 10 | 1 of 1 | 7 of 10 |
| Command to verdict | 83 to 85 s | 99 s | 111 to 164 s |
| Stall after a power loss | p50 120 to 123 ms, p99 144 to 162 ms | p50 197 ms, p99 413 ms | p50 221 to 376 ms, p99 442 to 744 ms |
| Healthy latency | p50 7.4 to 8.0 ms, p99 23 to 25 ms | p50 10 ms, p99 746 ms | p50 79 to 152 ms, p99 224 to 1,229 ms |
| Slowest operation | 3.9 to 6.5 s | 6.6 s | 7.2 to 15.2 s |
| CPU per operation, load and checker included | 101 to 126 µs | 262 µs | 93 to 117 µs |

Eight cores are marginal. The other three runs were on slower VMs, where they needed over 1,100 s of CPU time, refused
operations and ended `inconclusive`. Two of them had timeouts.

### 3 billion files

Commit `4e5fc22` ran `flushline run campaigns/nightly.toml --inventory FILE` with
`--set namespace.files=3000000000 --set namespace.seed=1 --set disk.cold_cache=true` and seed 2, on 48 servers and 24 load machines,
once for each size of server. All traffic was encrypted, every operation was checked, the final scan read every record of every replica,
and every crash was replayed. A server stores 63 bytes per file.

| Measure | Four-core servers | Two-core servers |
|---|---|---|
| Command to `pass` | 145 s | 169 s |
| Bulk load; load and faults; final scan; replay | 25 s; 89 s; 9 s; 21 s | 43 s; 96 s; 10 s; 20 s |
| Healthy latency | p50 13 ms, p99 92 ms | p50 46 ms, p99 918 ms |
| Slowest operation; net of the outages of its shards | 9.4 s; 3.2 s | 18.5 s; 9.2 s |
| CPU time; in servers | 5,259 s; 1,244 s | 4,858 s; 1,061 s |

Commit `f2d8045` passed once with seed 3 on other four-core servers, several of which lost over 30% of their time to their hosts. It took 173 s, of which
the bulk load had 56, and its healthy p99 was 301 ms.
