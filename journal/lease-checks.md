# The checks of leases

[The checker's manual](../docs/spec/checker.md) has the rules, and [leases.md](leases.md) the protocol. The rules were written from the documented promise, without
reading the leader's or the cache's code, so that an error in either is not repeated in its judge.

## The problem

A cached read reaches no server, so no server's history gives it a position in the log. A job's start has tens of millions of them, nearly all equal.
The rules must flag a stale one, accept every legal one although the machines' clocks differ, and add nothing to the cost of an ordinary operation.

## Options

All were compared on paper.

| Question | Option | Result |
|---|---|---|
| At which position is a cached read evaluated? | At the position that the client records | The client is its own witness. The checker also needs old states, which it does not keep. |
| | At the latest position that was certainly saved when the client read its clock (chosen) | No change executes under a lease in use, so a legal result holds at every position from the grant to that time. One state is enough. |
| How are equal reads checked? | Each one | One evaluation of the model for each of 56 million. |
| | The first and the last of a series | It misses a change that is undone between them. |
| | One evaluation for equal calls and results, until an object that they observe may have changed (chosen) | Each further read costs a hash lookup. |
| How are they recorded? | With a dictionary for each history | Smaller files, but a chunk can no longer be decoded alone. |
| | As one event with call and result (chosen) | They take no request slot, and count in no latency. |
| Where are the simulator's lease profiles? | In the embedded campaign | They would dilute the profiles that detect the other mutants. |
| | In `campaigns/simulation-leases.toml` (chosen) | The mutant test selects the campaign for each mutant. |

The time of a read is reduced by the uncertainty between the clocks, and the position is raised to the highest saved one that the same process has seen. So skew
can hide a stale read and cannot create one. `skewed_clocks_make_no_cached_read_stale` tests that.

## Limits

- A result that is stale only against another client's *provisional* reply is flagged once that change is saved, and not before.
- `open-file-deleted` excuses a file that has been open for more than 55 s, an eviction, a forced start and a jump of a leader's clock. Each can end a pin legally.

## Mutants

The table counts the seeds of `simulation-leases.toml` that detect each mutant. A seed that breaks several rules counts only if it breaks the one that is named.

| Mutant | Rule | Of 50 seeds |
|---|---|---|
| `early-lease-grant` | `early-lease-grant` | 50 |
| `unconfirmed-lease-grant` | `early-lease-grant` | 40 |
| `overtaken-grant-accepted` | `stale-cached-read` | 36 |
| `prepare-ignores-leases` | `stale-cached-read` | 25 |
| `lapsed-holder-not-recalled` | `stale-cached-read` | 5 |
| `clock-jump-expires-lease` | `stale-cached-read` | 5 |
| `acknowledgement-precedes-handle` | `open-file-deleted` | 5 |
| `new-leader-ignores-holders` | `open-file-deleted` | 4 |
| `lease-counts-from-reply` | `stale-cached-read` | 3 |
| `grant-ignores-marker` | `stale-cached-read` | 3 |
| `cache-hides-provisional-mutation` | `client-order` | 3 |
| `unlink-does-not-pin` | `open-file-deleted` | 3 |

Before the campaign had profiles, none of 30 seeds detected `cache-hides-provisional-mutation` or `grant-ignores-marker`. The latter needs a holder whose first grant
precedes any saved record, and that does not hear of the next leader. A degraded network and a power loss of the cluster did not produce that. Its profile stalls the
root's disks from the start of the load, and then pauses a client.

## Sweeps

Seeds 0 to 3,599 of `simulation-leases.toml` have about 49 million operations. The last 1,500 ran after both fixes below, and passed.
Seed 1155 was inconclusive, with 86 cached operations, and the minimum is now 20.

| Finding | Seed | Resolution |
|---|---|---|
| Several jumps of a leader's clock in one lease, each short enough to count as elapsed time, expired the lease of a slow holder | 1063 | The leader counts no step above 250 ms. `scenarios/leases/clock-jumps.scenario` reproduces it. |
| A cache kept a directory's old extended attributes after its own change | 2043 | Found and fixed independently in [the cache](lease-cache.md), with a scripted test. |
| A dead relay delays a recall, by 1.4 s in that run | | Within the bound, and documented. |

No verdict was false.

## A job's start

`campaigns/job-start.toml`, seed 1, three runs on 32 cores of an AMD EPYC that ran nothing else. Each has 8.0 million resolutions and 56.1 million checked operations.

| Figure | Value |
|---|---|
| The last client ends after | 13.3, 14.6 and 12.5 s |
| The verdict follows after | 19.2 to 19.7 s |
| Stall of the root's shard | 434 to 547 ms |
| The writer's slowest operation | 803 to 967 ms |
| CPU of the servers | 116 to 120 s |
| CPU of the load | 234 to 247 s, about 30 µs for each resolution, with a flat profile |
| CPU of the controller and checker | 77 to 84 s, about 1.4 µs for each operation |
| Idle | 21 to 23% |

The margin to 15 s is narrow. The load's processes use half of the CPU, so they are the first thing to shorten.

## The nightly

One binary ran `nightly.toml` with 30% of its faults, three times with each value of `load.leases`, on the same machine. It is no comparison with the commit before leases.

| Figure | `never` | `on-repeat` |
|---|---|---|
| Healthy p50, ms | 3.4, 3.3, 3.6 | 3.3, 3.6, 3.6 |
| Healthy p99, ms | 27.6, 25.2, 25.9 | 25.7, 26.8, 26.5 |
| Overall p50, ms | 3.8, 3.7, 4.1 | 3.8, 4.3, 4.2 |
| Median stall, ms | 128, 123, 125 | 127, 130, 130 |
| CPU of the controller, s | 25.5, 23.6, 25.1 | 23.7, 25.7, 25.1 |

The ranges overlap in every row. `on-repeat` had no cache hit in 2.15 million operations, but sent about 49,000 further requests, which cost the load 8% more CPU. The client
has since gained a backoff for them, which this table does not include.

## Next

- Shorten the minimizer's scripts. It reduced `early-lease-grant` from 372 steps to 1, but left a stale read of `prepare-ignores-leases` long after 50 s, and did not
  reproduce seed 2043 or two seeds of `lapsed-holder-not-recalled`. It does not transcribe a client's pause.
- Give own changes of directories a profile. One seed of 2,100 found their bug.
- Measure the whole nightly against the commit before leases.
- Record a series of equal reads as one event with a count. It would shorten both the load and the checker at a job's start.
