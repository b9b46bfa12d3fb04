# Baseline

`bf81223`, tagged `baseline`, is the first commit that ran the nightly to a verdict.

## Figures

`flushline run campaigns/nightly.toml --seed N --continue-after-violation`, release build, on an otherwise idle VM with 32
AMD EPYC cores. The baseline and `5db53e0` ran alternately with seeds 1, 2 and 3, and these are all the runs on that machine.
During seed 2 the VM's host was busy. All six passed with 400 verified failovers and 648 crashes, offered at least 99.8% of the load,
and left 2.4 to 2.5 GB. `replay`, run for seed 1, reproduced 648 of 648 images for both commits.

| | `baseline` | `5db53e0` |
|---|---|---|
| Command to verdict, s | 115.7, 141.1, 118.5 | 92.4, 94.5, 93.4 |
| Of that, load and faults | 91.2, 94.3, 90.1 | 86.1, 88.7, 87.4 |
| Of that, checking after the scan | 18.8, 41.5, 24.4 | 3.0, 2.0, 2.1 |
| Stall p50, ms | 349, 370, 344 | 280, 288, 284 |
| Stall p99, ms | 636, 981, 528 | 301, 331, 319 |
| Healthy latency p99, ms | 324, 836, 348 | 153, 246, 149 |
| Largest latency, s | 20.1, 20.1, 20.0 | 14.5, 13.9, 8.4 |
| Operations that timed out | 1,740, 7,095, 622 | 0, 0, 0 |
| Spurious elections | 0, 2, 0 | 0, 0, 0 |
| CPU per operation, µs | 301, 272, 287 | 252, 237, 249 |

Many changes lie between the two commits, and none was timed alone. One of them moved the decoding of the history off
the checker's routing thread. The CPU figure is the report's `cpu_s.total`; the VM's host measured 10 to 19% more.

The same comparison after the work in `nightly-cost.md` and `throughput.md`, with seeds 101, 102 and 103:

| | `baseline` | `905d89d` |
|---|---|---|
| Verdict | pass, `no-result` (the harness race described below), pass | pass, pass, pass |
| Command to verdict, s | 135.2, 115.6, 107.1 | 89.1, 89.0, 87.7 |
| Stall p50, ms | 359, 327, 325 | 267, 267, 266 |
| Stall p99, ms | 908, 1,381, 1,055 | 283, 281, 280 |
| Healthy latency p99, ms | 827, 668, 414 | 15.9, 16.3, 15.1 |
| Operations that timed out | 7,755, 9,023, 3,868 | 0, 0, 0 |
| CPU per operation, µs | 294, 306, 300 | 172, 175, 161 |

And after the larger batches of `nightly-cost.md`, with seeds 201, 202 and 203:

| | `baseline` | `c205684` |
|---|---|---|
| Verdict | `violation` (not examined), pass, pass | pass, pass, pass |
| Command to verdict, s | 115.3, 108.3, 107.9 | 86.8, 86.5, 87.3 |
| Stall p50, ms | 344, 328, 327 | 269, 268, 269 |
| Stall p99, ms | 751, 532, 576 | 288, 287, 285 |
| Healthy latency p50, ms | 1.5, 1.6, 1.3 | 5.7, 5.7, 5.8 |
| Healthy latency p99, ms | 676, 186, 504 | 16.3, 16.3, 16.5 |
| Operations that timed out | 3,946, 0, 896 | 0, 0, 0 |
| CPU per operation, µs | 304, 292, 296 | 145, 139, 144 |

## Runs on a starved machine

The first three complete nightlies (seed 1) shared their 32 cores with compilers and seed sweeps. None found a safety violation, and none passed.

| Build | CPU that the run got | Offered load | Result |
|---|---|---|---|
| `baseline` | 6 cores | 46% | `violation` of `liveness` after 323 s, with 846 spurious elections |
| 15 minutes later | 12 cores | 98.7% | `inconclusive` after 123 s |
| the same | 9 cores | 86% | `inconclusive` after 162 s |

The first verdict was the harness's fault twice over. Timeouts of a starved load process counted against the service, and
a subscription renewal that began between the drain and the end of the history counted as an operation without a result.
Now the former makes a run inconclusive, and a load process drains again before it ends its stream.

## What limits the next step

These observations come from the starved runs, except the last.

- Shard 0 holds the most popular directory and falls behind first: about 95% of the operations of one load process that
  took over 6 s were on it. The largest part of its profile is key comparison and merging in store scans.
- Retransmission amplifies a backlog. While the cluster was seconds behind, servers sent 2.8 replies per new operation.
- A load process spends about 40% of its time in `sendto` and 14% in `socket` and `connect`, because every failover makes
  4,000 clients reconnect.
- In the simulator, where CPU time is free, 50 of the nightly's faults give a healthy p99 of 9.9 ms. So the 150 ms on real
  processes is probably queueing for the CPU after failovers, and not waiting in the protocol.
