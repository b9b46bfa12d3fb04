# What the correctness fixes cost

`flushline run campaigns/nightly.toml` (seed 1) with release builds of 7c3aa55b and a5ed2843, alternately, three runs each, on an
otherwise idle virtual machine with 32 AMD EPYC cores. Its cores waited 286 to 556 s in total for their host in each run. All six runs
gave `pass`, with no timeout and no refusal. The runs are in their order.

| | 7c3aa55b | a5ed2843 |
|---|---|---|
| Wall time, s | 93.1, 97.2, 94.1 | 101.0, 102.5, 103.2 |
| CPU time, s | 916, 1,101, 905 | 1,071, 988, 1,053 |
| CPU time per operation, µs | 132, 154, 131 | 141, 131, 136 |
| Failover stall, p50, ms | 139, 143, 134 | 143, 138, 143 |
| Stall without a quorum, p50, ms | 167, 212, 149 | 365, 363, 523 |
| Stall without a quorum, maximum, ms | 666, 1,041, 1,024 | 1,450, 1,422, 1,539 |
| Latency net of outages, p99, ms | 453, 623, 573 | 1,294, 1,286, 1,327 |
| Slowest operation, s | 4.6, 5.8, 6.1 | 9.1, 8.2, 9.2 |

The nightly takes 9% longer. CPU time per operation and the ordinary failover stall are within the earlier range. The restart of a
whole shard takes longer, and the latency tail has doubled. The likely cause is the fix of LOSS-28 and WRONG-6, which makes a restarted shard
wait up to 1 s for its peers' rollback checks; the fixes were not measured one by one. The nightly has three replicas per shard, so it
does not show the second durable write that LOSS-21 adds to a shard of five.

a5ed2843 has the fixes of the store, replication, transactions, the agents, the mount and the client's timeouts. It lacks the later ones of
eviction, stale maps and the harness's verdicts, and those of the regressions that testers found in these fixes.
