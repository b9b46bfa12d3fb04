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
| Five, such as `Member::next_deadline` | They were stopped in the scenarios, at the limit of 40 s for one check. | The scenarios now get 200 s. |
| `table_end_offset`, `compute_encoded_bytes` | A store that cannot load the initial namespace gives `error`. | Open |
| `list_local_locks`, `BlockCache::handle_tick` | Timeouts that the checker attributes to contention or slow hardware give `inconclusive`. | Open |
| `Store::read_structure` | No check noticed that scrubs skip the superblock and the log. | Open |
| `skip_abandoned_ids`, `RollbackDetector::advance_frontier` | No check noticed that ids are not skipped after a forced start, or that a rollback is not reported. | Open |
| `fail_for_space` | No check noticed the success of a mutation that should get `ENOSPC`. | Open |
| `select_machine`, `check_silent_machines`, `check_room` | Campaigns rebuild only in place and on request, so placement never runs. | Open |
| `upgrade_disk`, `check_agreement` | No campaign starts from an older format. | Open |

More seeds may detect some of the open ones.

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
