# The acceptance runs

Release builds on a VM with 32 AMD EPYC cores. The first series, at 7c66f95, missed the soak's memory criterion; the
[second](#the-second-series) is at 15b79f8.

## Twenty consecutive nightlies

These are all the attempted seeds. Each passed with 400 failovers, and no spurious election, timeout or refused
operation. Two soaks ran beside them. From seed 7013 on the machine was
slower. A sample after the last run showed 6% of steal time, so we suspect its host.

| Seed | To verdict, s | Stall p50, ms | Stall p99, ms | Healthy p99, ms | CPU per operation, µs |
|---|---|---|---|---|---|
| 7001 | 92.1 | 270 | 341 | 20 | 180 |
| 7002 | 91.1 | 269 | 328 | 18 | 176 |
| 7003 | 89.3 | 269 | 316 | 18 | 163 |
| 7004 | 90.8 | 268 | 315 | 18 | 169 |
| 7005 | 91.2 | 268 | 318 | 18 | 178 |
| 7006 | 90.9 | 269 | 318 | 18 | 176 |
| 7007 | 92.0 | 269 | 305 | 19 | 182 |
| 7008 | 90.3 | 268 | 307 | 18 | 171 |
| 7009 | 91.0 | 268 | 312 | 18 | 177 |
| 7010 | 90.7 | 269 | 312 | 19 | 172 |
| 7011 | 90.0 | 267 | 319 | 19 | 170 |
| 7012 | 90.6 | 269 | 307 | 20 | 174 |
| 7013 | 104.3 | 293 | 411 | 104 | 177 |
| 7014 | 107.4 | 297 | 436 | 131 | 180 |
| 7015 | 105.0 | 290 | 429 | 123 | 181 |
| 7016 | 106.3 | 299 | 524 | 143 | 179 |
| 7017 | 105.2 | 294 | 423 | 122 | 185 |
| 7018 | 99.0 | 283 | 346 | 64 | 188 |
| 7019 | 100.5 | 284 | 357 | 59 | 188 |
| 7020 | 100.0 | 284 | 368 | 57 | 188 |

The CPU target of 150 µs is met on the idle VM of [baseline.md](baseline.md), but not on this one.

## Mutants and the promise audit

All 25 mutants were detected. The audit passed seeds 21, 22 and 23, for 150 s each and
with 2.3 million calls in all.

## Soak

`campaigns/soak.toml` ran beside a control with `namespace.files=30000`, in which the initial files are all changed early.
Both passed. The control's servers stayed at 44 to 66 MiB in the samples from minute 20 on. Its controller still grew, from
110 MiB at minute 20 to 141 at minute 59, against 138 to 187 with a million files. So the guess that changed initial files
explain all of that growth was wrong. New files, the notice history and the report's records are the candidates for the
rest, which has not been attributed.

## What grows in a soak, outside the checker

These variants of `campaigns/soak.toml` ran together, with seed 1, on a shared 32-core machine. The first two used
`1543330`, and the others also had the change of `6a45e23`. The profiled builds had jemalloc with heap sampling instead
of mimalloc. Cells are anonymous resident MiB.

| Run | Operations; faults | Servers that never restart | Agent | Load process |
|---|---|---|---|---|
| Fast: 15,000/s, 50 min | 45.0 million; 596 | 73 to 87 in minutes 5 to 15; 66 to 114 from minute 20 | 536 to 696 from minute 5 | 32 to 37 from minute 20 |
| Dense: 1,000/s, 30,000 files, 40 min | 2.4 million; 1,880 | 47 to 61 from minute 15 | 397 to 421 from minute 20 | 21 from minute 20 |
| Fast, profiled: 12,000/s, 30 min | 21.6 million; 880 | 63 to 78 from minute 4 | 399 to 496 in minutes 4 to 28 | 16 to 19 from minute 24 |
| Unchanged, stopped after 40 min | 7.3 million; 484 | 67 to 80 in minutes 15 to 25; 82 to 96 in minutes 30 to 40 | 498 to 535 in minutes 30 to 40 | 25 to 29 in minutes 30 to 40 |
| The same, profiled | 7.3 million; 484 | 54 to 68 in minutes 15 to 25; 55 to 68 in minutes 30 to 40 | 390 to 442 from minute 10 | 7 to 8 in minutes 30 to 40 |

The three that ran to their end passed. In the fast run, descriptor counts had no trend. Of its last 136 samples of the
compaction backlog, 130 were zero and the largest was 14 MB.

**A server's heap does not grow.** From 2 million to 21.6 million operations, the live heap stayed at 50 to 68 MiB.

| Part | MiB | Bound |
|---|---|---|
| Block cache, with indexes and filters | Up to 20 | `cache_bytes`, rounded up to the allocator's size classes |
| Retained log: payloads and their index | 20 to 26 | `retained_log_bytes` plus the log since the checkpoint |
| Memtables | 3 to 7 | `checkpoint_bytes` each |
| Buffers of the disk link | 8 to 9 | The largest batch of writes |

Sessions, reply records and connection buffers, our first suspects, have no allocation site above 1 MiB.

**Its resident memory takes one step of 10 to 25 MiB, most likely from `khugepaged`.** mimalloc requests transparent huge
pages, and a collapse makes the freed pages of a 2 MiB range resident again. In the unchanged run, the three servers
stepped one after another, each within about a minute, between seconds 1,487 and 1,637, although they apply the same log.
Then 38 to 44 MiB of each were huge pages. The fast run stepped around minute 17, after 3.5 times as many operations, and
never again. The profiled run beside the unchanged one had no step. The bound is the address range that the heap has
used. The agent rose by about 50 MiB in the same minutes, and its profiled counterpart did not. A soak with mimalloc
and without huge pages would confirm the cause; the second series below had no such step.

**The agent** holds 32 MiB of changed data for each of 9 drives, which takes about 10 minutes to fill. With the older
images that a drive keeps, that was 290 to 335 MiB. The map of durable writes stayed near 10 MiB. One part did grow: the
output buffers of the disk links kept the size of their largest burst, 14 MiB in total at minute 2, up to 60 by minute
12, and up to 127 by minute 30. Since `c81160f` an empty buffer keeps at most 4 MiB, and they stayed at 8 to 14 MiB from
minute 2 to the end of a 12-minute run. The guess that the bursts are recovery reads was wrong: those have 1 MiB each.

**The load process** remembers up to 65,536 created files, and as many directories and symlinks. That memory grew by
0.5 MiB per million operations and stopped at 8 MiB, after 16 million. An hour has 10.8 million, so it grows throughout.

**The controller,** without its checker, had a live heap of 0.9 MiB at the start and 1.7 MiB after 820 faults. It keeps a
record of every fault and crash for the report. Threads of actions leave nothing behind: with 1,880 faults, the whole
controller had 100 to 129 MiB in minutes 5 to 10, and 114 to 137 MiB in the last five.

## The second series

At 15b79f8. After it, only tests and documents changed, and two copies of a status query became one function. These are all the attempted seeds. Each nightly passed with 400
failovers, and no spurious election, timeout or refused operation. Two soaks ran beside them, and builds beside the first few.

| Seed | To verdict, s | Stall p50, ms | Stall p99, ms | Healthy p99, ms | CPU per operation, µs |
|---|---|---|---|---|---|
| 8001 | 101.4 | 284 | 408 | 106 | 189 |
| 8002 | 95.1 | 273 | 335 | 33 | 188 |
| 8003 | 92.8 | 272 | 356 | 24 | 181 |
| 8004 | 90.2 | 268 | 310 | 18 | 173 |
| 8005 | 92.2 | 269 | 307 | 20 | 174 |
| 8006 | 90.3 | 267 | 297 | 19 | 162 |
| 8007 | 90.0 | 270 | 309 | 21 | 169 |
| 8008 | 91.2 | 267 | 318 | 20 | 165 |
| 8009 | 91.0 | 268 | 312 | 21 | 167 |
| 8010 | 90.4 | 268 | 327 | 18 | 170 |
| 8011 | 89.5 | 267 | 296 | 18 | 161 |
| 8012 | 90.4 | 270 | 308 | 19 | 172 |
| 8013 | 91.1 | 268 | 301 | 20 | 172 |
| 8014 | 91.5 | 269 | 310 | 19 | 173 |
| 8015 | 93.4 | 275 | 322 | 29 | 187 |
| 8016 | 89.7 | 267 | 310 | 18 | 166 |
| 8017 | 88.9 | 267 | 309 | 18 | 158 |
| 8018 | 88.5 | 267 | 304 | 17 | 156 |
| 8019 | 89.5 | 267 | 310 | 18 | 167 |
| 8020 | 90.0 | 268 | 294 | 18 | 167 |

On an idle VM, alternately and with seeds 201 to 203, `1543330` took 148, 154 and 148 µs per operation and `15b79f8` took
135, 143 and 137. We did not separate which change gained that.

All 25 mutants are detected, at the rates in docs/spec/simulation.md. The audit passed seeds 31, 32 and 33, for 150 s each and
with 2.6 million calls in all. The six campaigns of scale failures passed once each. So did `campaigns/scale-out.toml` on
loopback with 128 shards, 44 agents, 34,600 operations/s, 400 failovers and a linger of 500, 35 and 20 ms. With 256 shards
and a linger of 800 ms, shortly before that commit, it overloaded the machine and was `inconclusive`.

### Soaks

The soak now sets `load.max_tracked_entries`, so that the load process's bounded pool fills early, as the block cache does.
A second reader found it as strict. The earlier setting ran beside it, and a faster soak afterwards. All three passed. Cells
are mean anonymous resident MiB; a soak's verdict says nothing about memory.

| Run | Minutes | Controller | Agent | Load process | Servers that never restart |
|---|---|---|---|---|---|
| `campaigns/soak.toml` | 20 to 25 | 46.3 | 411 | 4.3 | 58.5, 56.3, 57.0 |
| | 40 to 45 | 46.3 | 410 | 4.4 | 62.8, 60.4, 60.1 |
| | 55 to 60 | 46.7 | 409 | 4.4 | 64.8, 60.5, 59.8 |
| With `load.max_tracked_entries=65536` | 20 to 25 | 49.4 | 403 | 5.8 | 57.5, 57.0, 57.7 |
| | 40 to 45 | 49.4 | 414 | 7.1 | 59.9, 62.0, 60.7 |
| | 55 to 60 | 50.2 | 413 | 8.0 | 60.1, 61.6, 60.6 |
| Seed 2 at 27,000/s for 20 minutes: 32 million operations | 4 to 6 | 144 | 552 | 7.3 | 62.8, 62.2, 64.4 |
| | 10 to 12 | 161 | 552 | 7.6 | 64.6, 63.3, 67.0 |
| | 18 to 20 | 157 | 572 | 7.9 | 63.8, 66.3, 68.3 |

Descriptor counts had no trend in any of them. The largest compaction backlogs were under 0.1, 3.1 and 6.7 MB.

The servers gain 3 to 6 MiB after minute 20, and five of the six gain at most 0.2 MiB after minute 40. The sixth gained 1 MiB per million
operations from minute 20 on. A leak of that size would have added over 20 MiB in the fast run, which added 1 to 4. We take
the drift for the allocator's high-water mark, but have not shown that. The controller's heap still grows by about 2 MiB an
hour, mostly for the report's records.

## The third series

This series misses its target of 20 nightlies in a row, because [three of ten on 8 cores](flow-control.md#ten-more-vms) were `inconclusive` at 01eba3db.
On 32 cores, seeds 9001 to 9010 passed at that commit, and 9041 to 9043 at 3dfb8c06. These also ran at 3dfb8c06, on 32 idle cores:

| Test | Result |
|---|---|
| `smoke`, `full-coverage`, `backups`, `flush-window`, `fsync-freeze`, `maintenance`, `mixed-faults`, `dead-links`, `slow-leader`, `rename-storm` | Seeds 911 and 912 pass. |
| `overload`, with 100,000 and 400,000 operations/s, because its own rates were only twice this host's peak | Seeds 911 and 912 pass. |
| `machine-overload` | Seed 911 is `inconclusive`: 84% of the peak, and a recovery in 5.2 s. |

At 01eba3db, `saturation` was `inconclusive` with seed 901, because it refused 2.5% of its load. The [long sweeps](long-sweeps.md) have their own page.

**Operator commands.** Seed 113 of 200 failed once: a repeated `cluster up` reached an agent before the close of the killed one's connection, and was refused. A retry in the
command would have needed a new error type on the wire, so the agent now holds such an `Open` for up to 3 s. All 200 seeds then passed.

**Real power losses,** at 3c7e981c with 4 shards on 5 machines: 20 losses during 165,000 calls lost nothing, and neither did 9 during a drain and 40,000 calls. In a third run,
links of 6 Mbit/s let the rebuilds make shards unavailable, and the writer's check did not complete. The shards recovered within 25 s of lifting that limit. `fsck` was clean each time.
