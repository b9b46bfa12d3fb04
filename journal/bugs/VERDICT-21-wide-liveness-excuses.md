# VERDICT-21: a slow flush or overload misled the liveness rules

- **Found by** developers, in long sweeps and by reading.
- **A false violation.** At commit `f9bff599`, `sim --randomize --seed 600010` gave `recovery-timeout`, "no progress for 20 s", while a snapshot advanced from
  chunk 2 to chunk 60. The scheduler counted the transfers of only 8 leaders, so that endless elections end in a timeout. But this seed's
  p99 of a flush and a message is 251 ms, at which elections are expected. From 50 ms on, the checker's own threshold, every transfer now
  counts, and the run is `inconclusive` if the follower [never catches up](HANG-28-transfer-outlasts-term.md), which is a bug of the service. It was the only violation in the seeds 600000..600400.
- **Real violations that were excused.** A stall of 1 s in any load process excused every timeout that it overlapped, in all processes.
  On slow hardware, so did a step-down on any shard. Now a stall counts for its own process and an election for the operations that may
  need its shard, each until 2 s after its end, like a fault.
- **Tests.** `snapshot_of_every_new_leader_counts_on_slow_hardware` and `checker/tests/histories/excuses.rs`.
- **Not reproduced.** A false violation from a deadline below a flush: with deadlines of 0.1 to 0.7 s and a p99 of 40 or 60 ms, 28 seeds gave
  `inconclusive` or `pass`.
- **An outage without a cause.** With external faults, every outage of a shard counted as a fault. A server that was stopped for 7 s, which
  stands for one that hangs, gave timeouts and `pass`. Now outages that fill over half of the deadline need a restarted server or a failed
  probe of a link, or else timeouts make the run `inconclusive`. It is no `violation`, because a probe misses a lossy link or a rule for one port.
  `tests/reproducers/harness/outage-without-external-cause-passes.py` is the test.
- **Limit.** If the service prolongs an outage that has an external cause, only the recovery timeout bounds it.
  On hardware of 50 ms or more, statuses cannot tell a service that elects without end from elections that the latency causes, so both end as `inconclusive`.
