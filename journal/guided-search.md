# Guided search against random seeds

**Problem.** Some mutants take a hundred seeds of the embedded campaign. A fuzzer would keep the inputs that reach
something new and vary those, so we measured whether that finds such bugs sooner.

## What was built

Commit f13fce6 has both searches, as `crates/testing/sim/examples/guided_search.rs`. The commit that added this entry removed them.

A *state* was a transition between two polled conditions of a shard. Each replica contributed its role and eleven bits,
such as frozen, behind in its term, awaiting a peer, installing a snapshot or holding a transaction in doubt. A run was kept
if it reached a new state. Seven runs in ten then started from a kept one, which was chosen by the rarity of its states per
CPU-second.

- **Reseed** ran the kept configuration with another seed.
- **Branch** repeated the kept run up to a rare state, and continued with other timing.

## Result

The mutants are eight that the embedded campaign detected late. Each trial ran until a violation, or for 150 CPU-seconds of a
development build, on 8-vCPU VMs and on a busy 32-core AMD EPYC. Each cell has the CPU-seconds of all its trials per
detection, and in parentheses the trials that detected the mutant. Trials count only if all three searches finished them.

| Mutant | Trials | Random seeds | Reseed | Branch |
|---|---:|---:|---:|---:|
| `log-gap-ends-log` | 9 | 92 (7) | 85 (7) | 95 (7) |
| `lost-datagram-never-uses-tcp` | 9 | 226 (4) | 357 (3) | 362 (3) |
| `read-joins-sent-read` | 10 | 8 (10) | 41 (9) | 38 (9) |
| `released-copy-executes` | 6 | 30 (6) | 171 (3) | 179 (3) |
| `success-while-frozen` | 10 | 22 (10) | 20 (10) | 67 (9) |
| `uncommitted-exclusion-counts` | 9 | 13 (9) | 30 (9) | 39 (8) |
| `unsaved-retirement` | 8 | 90 (6) | 86 (7) | 75 (8) |
| `used-disk-adopted` | 10 | 13 (10) | 15 (10) | 51 (9) |
| All | 71 | **45** (62) | 65 (58) | 82 (56) |

Reseeding did reach more states, 91 per CPU-second against 59, and branching reached 48. But new states come mostly from
overlapping faults on five replicas, while each of these mutants needs one particular profile or fault. Guidance therefore took
runs away from the profiles that mattered. Branching also pays for its prefix again, because a cluster cannot be copied.

**Decision.** `sim` keeps plain seeds, which also stay reproducible from one number. Branch coverage as the signal was not
tried: it needs a nightly compiler, and the embedded campaign already executes 88% of the branches.

One aimed step did more than either search. A deposed leader must query another shard before it steps down, so `deposed-leader`
now advances its clock. With the load of `full-coverage.toml`, twelve such faults had detected `unsaved-retirement` in 2 of 6
seeds, and ten now do in 6 of 9. A burst of load (0 of 6) and a group of clients that move directories (0 of 8) had not helped.
