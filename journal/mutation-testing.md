# Mutation testing

**Problem.** Batches of handwritten bugs repeated each other, so their detection rate said little. `scripts/test-mutations` draws
from the 8,343 mutations that cargo-mutants 27.1 lists for the state machines, but no sample had ever finished: each mutation
needed a build of the whole executable, and each job 2.5 GB.

## One executable for the sample

| Option | Result |
|---|---|
| A development build for each mutation, in one tree per job | The first version. No sample finished. |
| Each mutated function starts with `if mutation == N { return { mutated body } }` (chosen) | 196 of 200 mutations share one optimized build. The other four, such as changed constants, get an incremental build of about 30 s. |

`cargo check` of the mutated crate decides whether a mutation compiles; 40 of the first 240 did not. Checks and builds together took 17
minutes with 4 jobs, on a 32-core machine at a load average near 100. The CPU limit now doubles from stage to stage, so that an
interrupted run still has a result for the whole sample. The build is a release build, so overflow checks and debug assertions detect nothing.

Now one `cargo check` covers all mutated bodies of a crate, and a comment on each line names the mutation to which an error belongs. For
140 candidates that took 86 s with 8 jobs at a load average near 70, including the dependencies. The scenarios run by directory among the
first seeds, and stop at a violation.

## The first sample

`scripts/test-mutations --seed 1` at `c1fe9f84`: 200 mutations that compile. **The run was stopped at 75 of the 600 CPU-seconds,** for lack of
cores. A survivor had then run about 60 seeds and the scenarios.

| CPU-seconds for each | `violation` | Another failure | Survived |
|---:|---:|---:|---:|
| 19 | 90 (45%) | 10 | 100 |
| 38 | 106 (53%) | 11 | 83 |
| 75 | 106 (53%) | 19 | 75 |

| Crate | `relay` | `namespace` | `consensus` | `client-core` | `replica` | `store` | `backup` | `control` |
|---|---|---|---|---|---|---|---|---|
| Detected | 6 of 6 | 7 of 9 | 28 of 44 | 13 of 21 | 23 of 47 | 26 of 60 | 2 of 5 | 1 of 8 |

The embedded campaign detected 85, the scenarios 16, and the other campaigns 5. Half of the detections took under 2 s.

The goal is 95% of the mutations that can break a promise. Nobody has classified the other 94, so that rate is unknown. Many only change a cache, a
prefetch, a timer or a size estimate. A first reading of about 25 diffs showed these holes:

| Mutated function | Hole | State |
|---|---|---|
| `abandon_operations`, `get_input_range` | A panic in a client core, or in a store outside a replica's iteration, gave `error`. | Closed: it is a violation. |
| Five, such as `Member::next_deadline` | They were stopped in the scenarios, at the limit of 40 s for one check. | The scenarios now run by directory. |
| `table_end_offset`, `compute_encoded_bytes` | A store that cannot load the initial namespace gives `error`. | [Closed](store-and-control-checks.md) |
| `list_local_locks`, `BlockCache::handle_tick` | Timeouts that the checker attributes to contention or slow hardware give `inconclusive`. | Both now give a violation, but slow hardware is still an excuse. |
| `Store::read_structure` | No check noticed that scrubs skip the superblock and the log. | [Closed](store-and-control-checks.md) |
| `skip_abandoned_ids`, `RollbackDetector::advance_frontier` | No check noticed that ids are not skipped after a forced start, or that a rollback is not reported. | Closed |
| `fail_for_space` | No check noticed the success of a mutation that should get `ENOSPC`. | Closed |
| `select_machine`, `check_silent_machines`, `check_room` | Campaigns rebuild only in place and on request, so placement never runs. | [Closed](store-and-control-checks.md) |
| `upgrade_disk`, `check_agreement` | No campaign starts from an older format. | [Closed](store-and-control-checks.md) |

## A practice sample

`--seed 2 --count 100 --match '/(consensus|replica|namespace|relay|client-core)/src' --max-cpu-s 38` gave 51 violations, 5 other
failures and 44 survivors. Its survivors and those of the first sample showed these kinds. Each mutation in the last column gave
`violation` after the change. They were chosen, so they are no rate.

| Kind | Change | Now detected |
|---|---|---|
| A livelock, storm, loop or allocation gave `error` or a signal | The rule `hang`. A loop inside one call has no deterministic measure, so it is judged by its thread's CPU time. A counting allocator would be deterministic, but servers share the executable and would pay for it. | `update_hint` |
| A scan that never completed gave `inconclusive` | It is `not-idle` in a small shard. | `start_page`, `Scans::run_step` |
| No run gave up saved operations | Scenarios restore a shard, force a start and correct records. The checker's model cannot follow, so their expected results judge. It does check the skip of ids. | `advance_frontier`, `write_peer_lsns`, `start_peer_checks`, `drain_node`, `skip_abandoned_ids` |
| The checker permits `ENOSPC`, but never demands it | Two scenarios | Both `fail_for_space` |
| Any end of a fault excused a missing handover | Scenarios with the documented times | `poll_action`, `is_much_slower`, `is_fit` |
| A retry or a timeout hid a missing reaction | Scenarios for the announcement of shards and for a closed connection | `handle_shard_count`, `Message::connection` |
| A backlog excused a timeout under any load | The campaign's rate and latencies bound it. | |

What failed:

- Filling a disk and then expecting `ENOSPC` failed in a few percent of the cases, because a compaction regained space. Stalling the
  flushes of the full replica made the state last.
- A leader whose messages were delayed by 0 to 80 ms took over 3 s to hand over in 6 of 31 seeds. A replica discounts up to half of a
  round trip as jitter, so that is near the threshold. The scenario uses the 200 ms of `campaigns/slow-leader.toml`.
- Shrinking the admission queue did not expose a leak of its byte count, because requests enter it only beyond 256 in an iteration.
  That limit now shrinks too, but the leak still survived 30 such seeds. It only causes refusals, which clients retry.

Line coverage of about 300 seeds and the scenarios left roughly 100 of these crates' 5,661 mutations on lines that never ran. It did not
measure generic code, which is most of `client-core`. Still open are two processes of one member, the refusal of a removal, the handover
during a slow repair, a verification that is polled to its end, the requests of `discard-damage`, a lost admin request in a large shard, and a
client that lets new requests overtake those that wait for credits.

## The second sample

`scripts/test-mutations --seed 4` at `78e10b19` drew 200 of 8,681 mutations. A model that had not changed the harness classified the survivors by reading, and counted
the breach of any documented limit as a broken promise. **127 of the 167 that can break one gave `violation`, which is 76%.** The run was stopped at 150 of
the 600 CPU-seconds, because the last doubling had added only four.

| CPU-seconds for each | 5 | 19 | 38 | 75 | 150 |
|---|---|---|---|---|---|
| `violation` | 98 | 105 | 112 | 124 | 128 |

| Crate | `store` | `namespace` | `client-core` | `backup` | `relay` | `replica` | `consensus` | `control` |
|---|---|---|---|---|---|---|---|---|
| Detected | 40 | 13 | 13 | 7 | 7 | 31 | 14 | 3 |
| Missed | 6 | 2 | 3 | 2 | 3 | 15 | 7 | 2 |
| Harmless, model-labelled | 5 | 1 | 1 | 2 | 1 | 13 | 8 | 1 |

The tables also count one that was labelled harmless and later gave a violation, so those labels are not certain. Most misses breach a documented time, rate or size without changing a result:
a needless handover, an extra round trip, a queue limit. The others concern the votes of members that lost data, the comparison of replicas, and restores.
[step-rules.md](step-rules.md), [shrunk-limits.md](shrunk-limits.md) and [store-and-control-checks.md](store-and-control-checks.md) have the rules that followed.

## The third sample

`scripts/test-mutations --seed 5 --count 60 --max-cpu-s 75` at `b8d6c25a` drew from 10,005 mutations. **36 of 60 gave `violation`:** 26 within 5
CPU-seconds, and 33 within 38. That is the share of the second sample at that limit (62%), harmless mutations included. A model read the
24 survivors, and labelled three as able to lose data or to change a result:

| Mutated function | Effect | What detects it |
|---|---|---|
| `VerificationServer::handle_request` | A damaged or unscrubbed copy counts as verified | Only `disk_is_not_erased_while_its_peers_lack_a_good_copy`. `early-erasure` trusts the responses. |
| `release_sessions` | Another set of evictions is retained | Only the session tests of the `replica` crate |
| `Watches::send_notices` | A new subscription gets a notice of an earlier change | The new `watch_gets_no_notice_of_an_earlier_change_in_its_iteration`, and `wrong-notice` in 2 of 12 seeds with 10,000 random calls a second |

Two others weaken the validation of malformed messages, which no campaign sends. The rest change a timer, a route, a cache, a size estimate or a
statistic, or delay a call on all stripes.

## Known bugs, restored

With the mutant that undoes each fix, the embedded campaign ran from seed 500000 at `c1fe9f84`. Each detecting seed passes without its mutant.

| Bug | Mutant | Seeds until detection | Rule |
|---|---|---:|---|
| An async call resolves a stale path | `path-trusts-own-mkdir`, `unconfirmed-provisional-traverse` | 2, 1 | `stale-read`, `unconfirmed-read` |
| Notices contradict the order of calls | `notices-in-log-order` | 3 | `notice-order` |
| An abandoned history returns | `forced-start-keeps-era` | 55 | `unfenced-history` |
| A long gap ends the log | `log-gap-ends-log` | 37 | `divergent-logs` |
| An added shard adopts a used disk | `used-disk-adopted` | 22 | `wrong-grant` |

The two fixes of the mount were one redesign, so they cannot be undone separately. With `FLUSHLINE_MODEL_SEED=71`, `tests/mount/random_calls.rs`
found 5 violations with changing attributes and 213 with moving directories on release `16b26a0`, and none on the current mount.
