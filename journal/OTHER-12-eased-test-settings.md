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

**Still open.** With the shrunk limits, "full disks" and "exhausted reserve" passed 8 of 8 seeds each. But of the embedded campaign's
seeds 0 to 299, two of the five with "full disks" and shrunk limits failed, and no other did:

- Seed 4 has 414 timeouts with `tasks_per_advance = 2`, and none with 16. Whether that limit only lowers the capacity below the load was not traced.
- Seed 114 has a `recovery-timeout` with snapshot chunks of 512 bytes, after more than four minutes of wall time. Commit `7c3aa55b` fails it too.

Those two profiles therefore keep the real limits, and `tests/reproducers/simulation/full-disks-time-out-with-shrunk-limits.py`
is an expected failure.

No CI test guards the rule that a server with `batch_mutations = 1` reads each request at once, which `flush-window.toml` needs.
The reduced campaign has too little load to start the batching. The size limit of datagrams does have tests:
`a_datagram_is_no_larger_than_a_clamped_tcp_segment`, and the lost large datagrams in `crates/testing/sim/tests/routing.rs`.
