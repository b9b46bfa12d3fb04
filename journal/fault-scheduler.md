# One fault scheduler for both drivers

**Problem.** Fourteen fault kinds and ten targets must mean the same on real processes and in the simulator, and the
schedule decides the nightly's wall time.

**Choice.** The scheduler has no I/O. It expands a fault into a list of steps, and one interpreter turns those into 18
primitive actions. A driver implements only these. The two conditions that cannot wait for a status poll, pending writes
and a frozen replica, travel with the power-off action as triggers. No per-kind state machine was built for comparison.

## Packing

The nightly's faults need at least 68 s on 6 slots, from their stated durations and a 0.26 s election. In the simulator
(100,000 files, 1,000 clients, 20,000 operations/s) the schedule takes 75.2 s:

| Part | Seconds |
|---|---:|
| Faults, from injection until caught up, divided by 6 | 71.4 |
| Six attempts whose crash point was not reached, divided by 6 | 0.5 |
| Unused slots: the first healthy second, waiting for two slots, draining before the cluster fault | 3.2 |

A fault that lacks slots holds the queue; otherwise every two-shard fault would drift to the end and never overlap with
the others. A fault whose shards are busy is passed, so the cluster fault runs last and the schedule drains only once.

## Crash points

Arming every match of `any` would nearly always fire at a log write, and choosing uniformly would mostly wait for a
checkpoint that is many seconds away. So the scheduler watches the counters in the statuses, chooses among the points
that advanced twice in the last second, and arms the rare ones too. In the run above all eleven log and transaction
points fired, 2 to 12 times each.

For `target = "transaction"`, learning the partner from the frozen replica would often name a shard that is already
faulted. Instead both shards are reserved first, and the point fires only for a transaction that involves both. Five of
29 attempts timed out and were repeated.

## Mistakes

- `corrupt-block` first damaged the disk after the power loss. The drive chooses among the sectors written since
  power-on, so it always took the superblock. Every run passed; only the servers' logs showed the same offset each time.
- `flush-failure` ended after a fixed time, sometimes before the replica had flushed at all. The later election then
  counted as spurious, in 3 of 600 seeds. The fault now waits for the exit.

## Network rules that overtook each other

One reduced mixed-fault run in about 60 was `inconclusive`, because a leader served throughout its 2 s partition. Another
partition had begun 3 ms earlier. Each action carries the rules of all faults and runs on its own thread, so the older set
arrived last. The opposite order of two endings would have left a partition in force, and given a false violation. The
controller now applies these actions in order, and an agent reads the rules under the lock with which it sends them.
