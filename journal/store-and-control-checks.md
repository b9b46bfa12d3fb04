# Checks of the store, the backup and the agents

**Problem.** The [first sample of mutations](mutation-testing.md) detected 26 of 60 in `store`, 2 of 5 in `backup` and 1 of 8 in `control`.
Line coverage of 100 default seeds, 11 seeds of other campaigns and all scenarios showed one cause. Of the 2,891 mutations of these crates, 289 were
on lines that never ran: 111 of the 231 in `control`, 74 in repairs and discards, 42 in the format upgrade, 17 in the offline reader
and 16 in a backup's manifest. Other code ran, but no rule stated its promise. A scrub that skips the log changes no client's result.

## Design

| Option | Assessment |
|---|---|
| Spare machines, discards and old disks as faults of a campaign | Not built. The scheduler must explain every change of a member, and the checker's model has no operator who gives up records. A rebuild delay or a second scrub also takes longer than most faults. |
| Small simulations of one component, one in each seed (chosen) | 1 to 85 ms each and about 20 ms on average, beside about 700 ms for a default seed, in a development build. |

The price is that the agents' shards are a model. An automatic rebuild has still not met real replicas in the simulator, and the model has no
partitions or delayed calls. These violations have no history, so `minimize` cannot reduce them.

A backup's coordinator already ran in campaigns, so it got an audit of its messages instead. The first audit looked only at outputs. Twenty
mutations then stalled a backup until the CPU limit. It now checks the timeout at each tick, and 12 of them that ran again all gave `violation`.

A simulated server that fails before the load starts is a violation, and so is a failed bulk load. The exception is a lack of space, which a
campaign can cause. A store that wrongly reports it fails in the simulations of components instead.

## A bug

In 3 of 2,100 simulations of repairs, a table was still damaged after a scrub. An ordinary read was in flight when the scrub's direct read
found the damage. The page cache served it, and the store took the intact copy as the end of a transient error. Now only a direct read clears
damage, and 10,000 simulations passed.

## Results

1,443 mutations that compile: all of `backup` and `control`, and about 40% of `store`, which underrepresents its generic functions. A panic and
3 to 5 CPU-seconds without an end count as detections. The runs were far shorter than those of `scripts/test-mutations`, and had no scenarios.

| Crate | Mutations | Detected by the components alone | Simulations of each kind |
|---|---:|---:|---:|
| `control` | 190 | 156 | 60 |
| `store` | 1,017 | 649 | 6 |
| `backup` | 236 | 57 | 60 |

The survivors are not classified. Most of `control`'s change a retry delay, or code for the rebuilds in place that campaigns run. These can break a
promise: the limit on shards, exactly a quarter of silent machines, and the two attempts per machine. Most of `store`'s concern the choice of
compactions, the cache, the size of a table, or a disk that is filled beyond its reserve.

## Work that never completes

A later sample showed that no rule required a backup, a comparison or a verification to succeed. Five mutations prevented every backup, and
none gave a violation, because in a campaign some fault nearly always excuses a failure.

| Option | Assessment |
|---|---|
| A violation for a campaign's backup that fails without a fault | Not built. A random configuration may be too slow for its timeout, so that stays `inconclusive`. |
| A cause for each repeated cut (chosen) | The audit accepts a failed request, an expired pause or an added shard. It cannot judge a replica that refuses a cut or loses a snapshot. |
| A cluster without faults, as a component (chosen) | About 0.2 s. It also takes the wrong record, which the checker's model would report in a campaign. |

Replicas confirmed 6 to 8 ranges in 2 s (9,250 measurements), and the rule requires 4. Random restarts and random sectors reached the windows of a
repair and the live frames of the log too rarely. One simulation now restarts a copy after every step that writes, and another flips a bit in each
of the log's last sectors. Each of the four new or changed simulations passed 1,500 seeds without a mutation.

| Simulation | Mutation | Violations |
|---|---|---|
| Maintenance | No cut succeeds, or no snapshot is kept (4 mutations) | 2 of 2 each |
| Maintenance | A cut fails before its deadline | 1 of 2, before the audit of causes |
| Maintenance | Followers drop or ignore digests (3); each poll restarts a verification | All of 2 to 4 each |
| Interrupted repairs | No mark in the manifest; parts are skipped; durable pages stay distrusted | 10 of 10 each |
| Damaged starts | No bit is corrected | 10 of 10 |
| Restores | The counter moves back; the capacity omits the data; it omits the log | 8, 7 and 3 of 10 |

A table that exceeds its predicted size matters only on a fragmented full disk. An assertion in the builder would stop a server for that, and
missed a prediction that omits one key of the filter. So the store exports `measure_table`, and the simulation of sizes compares both numbers.
Two mutations of the prediction each failed 20 of 20 simulations, and 1,500 passed without them.

## Wrong rules

- The prediction for a tombstone is no bound in the oldest run, which omits that record. Comparing it failed 278 of 1,000 simulations.
- "A table has at most twice `table_bytes`" failed in 251 of 500 simulations, because a table grows until its padding is small. It was dropped.
- The first rules for agents failed in about 2% of the simulations. An agent may act on an outdated state, and its timers start again when
  the preferred leader or the reason for a rebuild changes. A decision is now judged only if the agent had the true state.
- One executable with all 2,600 mutations had not compiled after 10 minutes. With one mutation per generic function and half of the store's
  others, it took under two.
