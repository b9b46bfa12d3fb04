# Varying the simulator's callers, arguments and configurations

**Problem.** The simulator detected 29 of 45 independently seeded bugs. Its mix used one set of arguments per operation,
nearly always as the owner, on disks that never filled and with deadlines that never expired. Branch coverage confirmed
it: a quarter of the branches of `namespace` never ran.

## Coverage by step

Each row has the branches of `consensus`, `namespace`, `relay`, `replica`, `store` and `client-core` that the embedded
campaign executed. The rows are not strictly comparable: the service grew meanwhile, and the later rows have more seeds.

| Campaign | Seeds | Branches | `namespace` | `client-core` | `replica` |
|---|---:|---|---:|---:|---:|
| Before | 0..240 | 81.0% of 2,570 | 75.0% | 84.3% | 81.7% |
| Random calls, partition shapes, nine profiles | 0..320 | 86.1% of 2,948 | 97.7% | 92.6% | 85.7% |
| Evictions, admin requests, a slow leader, a full log | 0..360 | 88.0% of 2,968 | 97.7% | 94.4% | 88.5% |
| Wrapped logs, an exhausted reserve, dropped replies | 0..360 | 88.4% of 2,980 | 97.7% | 94.4% | 90.1% |

## Decisions

**Random calls are a second generator, not options of the mix.** The mix tracks what it created so that its operations
succeed, and arbitrary modes and callers would have turned most of them into `EACCES`. Random calls track almost nothing
and leave the verdict to the model. They draw no random number at 0%: a reduced nightly had the same trace digest before
and after the workload gained groups, jobs and hot sets.

**Profiles, not more independent lists.** A full disk needs a capacity, a file count, a store geometry and a rate at
once, and such a seed costs 3 to 7 s where an ordinary one costs 0.7 s. Independent lists would make it either never
happen or dominate the sweep. A profile is still data, so a seed's `campaign.toml` remains an ordinary campaign.

**`EMLINK` and `ELOOP` use the real limits.** Lower limits for tests would leave the shipped constants untested. The
closed-loop jobs that list and delete files also make 65,000 links or 2,049 levels, in about 4 s each.

**The load measures phases and groups.** The history does not say to which group a client belongs, and it is a stored
format. The checker still measures the whole run.

## Wrong guesses

- We cut a leader off from its clients, and from the other shards, to make it hand over as unreachable. The handover
  never ran, presumably because relays carried its messages. Dropping its messages by type on every route does it.
- A full-disk profile that kept the seed's block and table sizes could not load its namespace in 5 of 10 seeds. It now
  fixes the geometry.
- One replay seed took 16 s for 9,000 operations, much of it decoding reply records. That profile now has a large cache.

## Executing a line is not enough

In a later batch of 40 seeded bugs, seven survived 100 seeds. Four of them needed only a state that
lasts longer or occurs more often, and each got a profile. The profiles were written with those bugs in view, so these
figures say nothing about unseen bugs.

| Profile | Bug | Seeds of 16 that detect it |
|---|---|---:|
| Overlapping checkpoints | A checkpoint takes the position of a newer memtable. | 7 |
| Tombstones | A new key stays in a range that is known to be empty. | 16 |
| Crashes during repairs | The manifest omits ranges whose corrections are unsaved. | 0 with frequent checkpoints; 4 with rare ones, slow flushes and earlier kills |
| Dead links | Transaction messages ignore a detour. | 5 |

Two attempts failed to expose a follower that acknowledges a divergent suffix: short partitions of the leader, and
repeated failovers among five replicas, each on a lossy network and in 16 seeds.

## Random configurations

`sim --randomize` found no bug in the service, and three false verdicts of the checker.

| Seeds | False verdict |
|---|---|
| 4 of 0..300 | A timeout was blamed on the service although the deadline was shorter than the hardware needs. |
| 28 of 0..1500 | A slow read that observes no object, such as `unwatch` or a call with invalid arguments, counted as observing the whole shard. `statfs` was also required to wait for in-doubt transactions. |
| 1 of 0..5000 | The audit of the restart rule ignored that a later answer of an erased peer lowers the floor. |

## Regression seeds

A file of seeds that had once failed was removed, because every change to the service gave them another meaning. Most of
their causes already had a test. The others became `scenarios/clients/read-after-provisional.scenario`, three tests in
`crates/testing/sim/tests/seeds.rs`, and `campaigns/simulation-full-disks.toml`.
