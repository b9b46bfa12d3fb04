# What the correctness fixes cost

`flushline run campaigns/nightly.toml` (seed 1) with release builds of 7c3aa55b and of a later commit, alternately, three runs each, on an
otherwise idle virtual machine with 32 AMD EPYC cores. All runs gave `pass`, with no timeout and no refusal. The runs are in their order,
and those of 7c3aa55b alternated with those of d8806914. In the other two series, 7c3aa55b took 85.8 to 87.3 s.

| | 7c3aa55b | f9bff599 | c81f2fd3 | d8806914 |
|---|---|---|---|---|
| Wall time, s | 86.8, 86.0, 86.6 | 95.8, 96.0, 95.8 | 95.6, 96.4, 95.8 | 88.9, 89.0, 88.8 |
| CPU time, s | 736, 686, 730 | 788, 784, 796 | 792, 801, 787 | 782, 783, 778 |
| CPU time per operation, µs | 113, 106, 112 | 108 to 110 | 110, 110, 109 | 117, 117, 116 |
| Failover stall, p50, ms | 128, 125, 127 | 128, 127, 130 | 136, 137, 137 | 133, 134, 133 |
| Stall without a quorum, p50, ms | 103, 98, 99 | 304, 333, 320 | 339, 312, 341 | 200, 198, 209 |
| Latency net of outages, p99, ms | 340, 287, 346 | 1,163, 1,180, 1,212 | 1,122, 1,188, 1,180 | 424, 424, 432 |
| Healthy latency, p99, ms | 23.7, 23.0, 23.3 | | 31.2, 31.4, 32.3 | 28.8, 28.9, 29.1 |

At d8806914 the nightly takes 3% longer, an operation 4% more CPU time, and a failover 6 ms more. The restart of a whole shard takes
100 ms more. The fixes were not measured one by one, but the columns suggest two causes:

- f9bff599 made a restarted shard wait up to 1 s for its peers' rollback checks. With the start records of LOSS-28, d8806914 waits 100 ms.
- c81f2fd3 added the second durable write of LOSS-21 to each commit. The simulated drives of the nightly are fast. On a disk whose flushes
  dominate, a commit and a vote take twice as long.

An earlier series, of a5ed2843 on a busy host, took 101 to 103 s against 93 to 97 s.

Two costs that the nightly does not show, each seen once by an independent tester:

- With flushes of 100 ms, a `rolling-restart` took 23 s instead of 3.6 s. That was before the fix of HANG-67, and was not measured again.
- The upgrade starts an era, so a follower that is only ten entries behind gets a whole snapshot. 7c3aa55b sent it the log.
