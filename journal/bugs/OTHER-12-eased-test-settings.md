# OTHER-12: eased test settings

**Found.** An independent reviewer of the tests found settings that earlier commits had eased.

**Fix.** The old values are back, except in two profiles. The seeds ran with only that profile or group of limits selected.

| Commit | Restored setting | Seeds that pass with it |
|---|---|---|
| d13ddeee | `waiters = 24` in the profile "full windows" | 100 of 100 |
| 4ad29076 | The deadline of 7 s in the profile "overload" | 60 of 60 |
| 5be76c08 | `tasks_per_advance = 2` | 100 of 100 |
| 5be76c08 | `applied_per_advance = 2` and `pending_reads = 2` | 100 of 100 |
| 142bbe64 | The shrunk limits in "wrapped log", "full log and queues" and "link limit" | 8 of 8 in each |
| f5e02757 | The default `conflict_percent` of 3 in `long-rename-storm.toml` | Not run. The campaign needs 108 cores. |

**Still open.** With the shrunk limits, seeds 4 and 114 of the embedded campaign failed in the profile "full disks". Both pass at `f92c0bfa`.
Seed 4 still timed out at `a2977554`, so its cause was probably [HANG-89](HANG-89-block-waiters-miss-behind-backlog.md). At `f92c0bfa`, with one
profile and one group of limits selected, these seeds passed:

| Group of limits | "full disks" | "exhausted reserve" |
|---|---|---|
| Steps and pages | 24 of 24 | 24 of 24 |
| What a leader remembers | 24 of 24 | 24 of 24 |
| Snapshots, elections and reads | 9 of the 10 that ended within 700 s | 11 of 12 |

In the failed seed of "exhausted reserve", a full log ends a follower's first snapshot transfer. The second throttles the mutations
([HANG-88](HANG-88-throttled-shard-times-out-removals.md)), 24,000 requests wait, and the transfer falls from 180 chunks a second to about one.
Why it does was not traced. Commit `b8d6c25a`, which has no throttle, fails that seed too. So those two profiles keep the real limits.
`tests/reproducers/simulation/full-disks-time-out-with-shrunk-limits.py` is an expected failure with one such shard.

No CI test guards the rule that a server with `batch_mutations = 1` reads each request at once, which `flush-window.toml` needs.
The reduced campaign has too little load to start the batching. The size limit of datagrams does have tests:
`a_datagram_is_no_larger_than_a_clamped_tcp_segment`, and the lost large datagrams in `crates/testing/sim/tests/routing.rs`.
