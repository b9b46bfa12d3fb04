# What the correctness fixes cost

`flushline run campaigns/nightly.toml` (seed 1) with release builds of 7c3aa55b and of a later commit, alternately, three runs each, on an
otherwise idle virtual machine with 32 AMD EPYC cores. All runs gave `pass`. The runs are in their order, and those of 7c3aa55b alternated with
those of 981b79dc. In the other four series, 7c3aa55b took 85.8 to 87.4 s. Later commits change only the mount, `remove-machine` and one rule of the checker.

| | 7c3aa55b | f9bff599 | c81f2fd3 | d8806914 | 64dc143f | 981b79dc |
|---|---|---|---|---|---|---|
| Wall time, s | 87.0, 86.0, 85.5 | 95.8, 96.0, 95.8 | 95.6, 96.4, 95.8 | 88.9, 89.0, 88.8 | 89.0, 89.8, 89.4 | 89.8, 89.4, 88.6 |
| CPU time, s | 722, 668, 657 | 788, 784, 796 | 792, 801, 787 | 782, 783, 778 | 761, 830, 792 | 779, 776, 707 |
| CPU time per operation, µs | 111, 104, 102 | 108 to 110 | 110, 110, 109 | 117, 117, 116 | | 116, 115, 106 |
| Failover stall, p50, ms | 126, 122, 124 | 128, 127, 130 | 136, 137, 137 | 133, 134, 133 | 134, 134, 135 | 134, 133, 131 |
| Stall without a quorum, p50, ms | 104, 97, 96 | 304, 333, 320 | 339, 312, 341 | 200, 198, 209 | 203, 210, 205 | 208, 210, 202 |
| Latency net of outages, p99, ms | 299, 315, 291 | 1,163, 1,180, 1,212 | 1,122, 1,188, 1,180 | 424, 424, 432 | 393, 430, 428 | 408, 389, 416 |
| Healthy latency, p99, ms | 23.7, 23.0, 22.9 | | 31.2, 31.4, 32.3 | 28.8, 28.9, 29.1 | 28.4, 29.1, 28.9 | 28.7, 28.5, 28.3 |

By the medians, at 981b79dc the nightly takes 4% longer and 16% more CPU time, an operation 11% more, and a failover 9 ms more. The ranges of
the CPU time overlap. The restart of a whole shard takes 110 ms more. The fixes were not measured one by one, but the columns suggest two causes:

- f9bff599 made a restarted shard wait up to 1 s for its peers' rollback checks. With the start records of LOSS-28, d8806914 waits 100 ms.
- c81f2fd3 added the second durable write of LOSS-21 to each commit. The simulated drives of the nightly are fast. On a disk whose flushes
  dominate, a commit and a vote take twice as long.

An earlier series, of a5ed2843 on a busy host, took 101 to 103 s against 93 to 97 s.

Two costs that the nightly does not show, each seen once by an independent tester:

- With flushes of 100 ms, a `rolling-restart` took 23 s instead of 3.6 s. That was before the fix of HANG-67, and was not measured again.
- The upgrade starts an era, so a follower that is only ten entries behind gets a whole snapshot. 7c3aa55b sent it the log.
