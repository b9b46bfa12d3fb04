# Placing witnesses

[availability.md](availability.md) chose two position witnesses for each shard. This entry records where they run, who moves
them, and which runs have them.

## Constraints

- No machine has two members of one shard. A machine that returns from a snapshot would otherwise give the shard two old disks,
  and the promise covers one.
- A commit needs two replicas and a third voter, so the loss of one failure domain must leave such a voter. Two witnesses are
  therefore in different domains, which may have replicas. A sole witness must be in a domain without a replica: otherwise the loss
  of that domain would stop a shard that serves without any witness.

So three machines have no witnesses, and `cluster status` says so. A witness beside a replica would look like protection and give none.

A sole witness has a price. On four machines, the simultaneous loss of any two now stops the shard, where three of the six pairs did
before. We accept that, because a site that returns from a power loss without one machine is the more common event. With two witnesses,
the same pairs stop the shard as without any.

## Who decides

The agent of the shard's leader plans one step at a time from the leader's status (`control/src/rebuild/witness_plan.rs`), as it
does for a rebuild. A new cluster, an upgraded one, added shards and added machines all get witnesses through that one path, so no
file format needs a conversion and `cluster up` only waits. Placing them in `cluster up` was rejected because an upgrade and
`add-machine` would still need the agents' path.

A silent witness is replaced after 10 s, not after the rebuild delay of 300 s, because a replacement copies nothing. Each one uses
up an index, so the second half of the 127 indexes is used only after the rebuild delay. A rebuild that needs a witness's machine
evicts the witness.

## The process

A witness is the ordinary server executable with a disk of 8 KiB. A separate program would have needed its own supervision, TLS,
secret rotation, upgrade, fault injection and history recording.

## Campaigns

| Run | Witnesses | Reason |
|---|---|---|
| With an inventory, or with `placement.machines` | As in a cluster | The run models machines, so it should test the rule that such a cluster runs. |
| On one machine, without `[placement]` | None | The existing campaigns and their limits keep their meaning, and `nightly-10x.toml` has no CPU time to spare. `nightly.toml` had two up to `98bb2d3a`, but it defines the main job and must not change; `--set placement.witnesses=2` adds them. |
| `cluster up` on one machine | None | Its replicas return together, and share one disk. |

A campaign places its witnesses before the load, and its agents move none, so that a seed selects the same targets in every run.
`lost_machine` is the exception: from that fault on, the agents run with their production logic, and only the rebuild delay differs.

`max_service_delay_s` lets the two site outages fail. Without witnesses, `site-outage.toml` ends in a `recovery-timeout`, and
`site-outage-old-disks.toml` serves only when the late machine returns, after 10 s. `site_outages_pass_only_with_witnesses` asserts both.

## The checker

Its rules follow from the promise, and share no code with `consensus`:

- A commit and an election need three of the replicas and witnesses, two of them replicas.
- A restarted replica must have heard all voting replicas, or all members but one. Its floor is the lowest value at which the
  answers that it received suffice, so the rule accepts every correct order of answers.
- A witness's answer may not exceed what its drive has flushed, and may not fall below what it has confirmed unless a fault damaged the disk.
- A leader may ask a witness to record only what a quorum of replicas has flushed. Otherwise a restart could wait for an entry that no present replica has.

## Cost

Commit `6be31ac8` ran `nightly.toml` with 112 of its 400 failovers on 32 cores, alternately with `placement.witnesses` at 0 and 2. All six runs passed.
The host was busy during the third pair.

| Witnesses | Stall p50, ms | Healthy latency p50, ms | Servers' CPU time, s | All CPU time, s |
|---|---|---|---|---|
| 0 | 128.9, 125.0, 135.1 | 3.6, 3.3, 4.8 | 180, 165, 169 | 273, 246, 263 |
| 2 | 127.5, 130.3, 142.6 | 3.9, 4.0, 6.7 | 197, 202, 210 | 285, 293, 316 |

By the medians, the witnesses add 1% to the stall, which is within the range of the runs without them, and 20% to the servers' CPU time.

In the simulator, both site outages pass at full size with seed 1. With seven shards and a small load, each also passes 80 seeds on each of four
layouts: 4, 5 and 7 machines in their own domains, and 6 machines in 3 domains.
