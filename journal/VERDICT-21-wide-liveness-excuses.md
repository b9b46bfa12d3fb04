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
- **Open.** With external faults, the harness does not know the faults. A shard that stops by itself and recovers within the recovery
  timeout looks like one whose machines were cut off from each other, so its timeouts are excused. No record tells the two apart, and
  showing the case needs a patched service.
