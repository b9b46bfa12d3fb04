# Minimization and bundles

## Problem

Up to its first violation, a failing seed of the embedded campaign has 52 to 7,800 steps. The target is 20 within a
minute. A seed itself cannot be edited: the workload and the fault scheduler react to results, and all latencies come
from shared random streams.

## What to reduce

| Option | Result |
|---|---|
| The campaign: fewer faults, clients and operations per second | Not built. The operations would still be hidden behind a seed. |
| A timed list of raw calls and actions | Not built. It needs a second file format and interpreter, and its inode ids become invalid when a grant is removed. |
| A scenario in the existing language | Rejected on reading the interpreter. Reads look up their paths and wait, so under a fault one line would delay all later ones; and a `power-on` fails once its `power-off` is removed. |
| A scenario with `try` lines, which take no time and accept any result | Chosen. |

The seed also generates the initial namespace, so a candidate could not be retried with other timing while it used that
namespace. It is therefore transcribed into `mkdir` and `create` steps, which are reduced like the others.

## Results

All 24 mutants were measured twice on two threads. Unrelated changes to the service in between altered what some seeds
do. The first run reached 20 steps for 23 mutants. The second, listed below, reached it for 21.

- The expected problem was that transcription loses violations, because it changes every latency and runs as root. With
  64 seeds per transcription, the first failing seed was enough for 23 mutants, and then for 21.
- The real problem is that the result depends on the seed more than on the bug. `old-disk-votes` went to 6 steps from
  seed 1 and to 1,598 from seed 0. For `not-idle`, `waiter-leaks-lock` went to 14 from seed 6 and to 519 from seed 0.
- Its `unexplained-timeout` was not reproduced. In a scenario a fault lasts until `recover`, and explains timeouts.
- Eight mutants reduce to one step. The checker audits messages when they are sent, and the first election or the
  clients' first id grants are often enough. Such a reproducer shows the broken rule, not the data loss that could follow.
- From `flushline run --seed 1` on real processes, the five promise mutants were found in the first simulated seed and
  reduced to 1, 3, 4, 1 and 13 steps, in at most 21 s.
- Scaling down first kept `killed_clients = 100` with 6 clients, an invalid campaign. A test now scales every campaign.
- `explain` on an unreduced run printed up to 117 lines, because one bug breaks several rules. `--violation` selects one.

Retrying each candidate with 4 and then 16 seeds was part of the first version, as was the edit that keeps the times of
later steps. Neither gain was measured alone.

A wrong guess about the slow cases was that large removals only needed more seeds, up to 32 runs per pass:

| Case | Steps at the timeout | With more seeds |
|---|---:|---:|
| `old-disk-votes`, seed 0, 60 s | 1,598 | 1,545 |
| `prepare-lost-at-truncation`, seed 7, 60 s | 148 | 95 |
| `abort-on-timeout`, the nightly campaign scaled down, 50 s | 255 | 375 |

It was dropped. Not tried: one random stream per link, so that an edit changes fewer latencies.

A reduction can remove the recovery between two damaged disks, after which a correct build loses data too. Rejecting
such candidates would also reject transcriptions that damage several disks in turn. The command warns instead.

## All mutants, before the search over seeds

`flushline minimize DIR --violation PROMISE --jobs 2 --timeout 60`, on the first seed of the embedded campaign that
violates each mutant's promise. A second seed means that the first did not reproduce as a scenario. Steps include
sleeps; the last column counts the lines of `flushline explain DIR --violation PROMISE`. Every scenario fails with its
mutant and passes without it. One run of a dev build, on a shared 32-core AMD EPYC machine at a load average of 30 to 70.

| Mutant | Promise | Seed | Steps before | Steps after | Seconds | Lines |
|---|---|---|---:|---:|---:|---:|
| `early-sync-reply` | `durability` | 0 | 64 | 1 | 0.8 | 18 |
| `early-lock-release` | `dependency` | 0 | 742 | 2 | 2.0 | 13 |
| `early-id-grant` | `unique_ids` | 0 | 58 | 1 | 0.6 | 17 |
| `early-notice` | `dependency` | 0 | 64 | 2 | 1.1 | 17 |
| `early-vote` | `dependency` | 0 | 656 | 1 | 0.7 | 18 |
| `early-decision` | `dependency` | 0 | 658 | 1 | 0.6 | 20 |
| `hop-checks-executed-lsn` | `dependency` | 0, then 1 | 2,980 | 3 | 13.1 | 23 |
| `frontier-at-flush-completion` | `durability` | 0 | 52 | 1 | 0.6 | 13 |
| `acknowledge-before-flush` | `durability` | 0 | 52 | 1 | 0.6 | 12 |
| `unflushed-vote` | `durability` | 0 | 52 | 1 | 0.4 | 12 |
| `no-flush-after-recovery` | `durability` | 0 | 288 | 3 | 1.7 | 16 |
| `manifest-before-data` | `durability` | 1 | 2,314 | 18 | 19.2 | 19 |
| `stale-log-tail` | `durability` | 0 | 690 | 7 | 6.6 | 19 |
| `failed-flush-counts` | `durability` | 0, then 1 | 2,635 | 2 | 3.6 | 16 |
| `prepare-lost-at-truncation` | `atomicity` | 7 | 7,582 | 148 | 60.0 (timeout) | 15 |
| `abort-on-timeout` | `atomicity` | 0 | 1,608 | 3 | 4.7 | 10 |
| `reply-not-persisted` | `exactly_once` | 0 | 301 | 3 | 1.3 | 13 |
| `no-cycle-check` | `namespace` | 1 | 4,083 | 6 | 4.9 | 17 |
| `stale-read` | `linearizability` | 10 | 426 | 8 | 8.1 | 13 |
| `success-while-frozen` | `barrier` | 3 | 551 | 5 | 3.5 | 12 |
| `waiter-leaks-lock` | `liveness` | 0 | | no reproducer | 60.2 (timeout) | 12 |
| `old-disk-votes` | `durability` | 0 | 2,272 | 1,598 | 60.1 (timeout) | 16 |
| `reordered-overwrite` | `reachability` | 0 | 691 | 1 | 2.8 | 19 |
| `late-copy-executes` | `exactly_once` | 31 | 1,725 | 20 | 32.7 | 13 |

## Independence of the first seed

Any change to the service shifts which seed the test reduces, so the first failing seeds of each promise mutant were all
tried: dev build, two threads, a busy machine. Three mutants took at most 5 s from each of ten seeds. The others:

| Step (cumulative) | `abort-on-timeout`: runs, slowest | `success-while-frozen` |
|---|---|---|
| Before | 10, 36 s | 6, 109 s |
| Turn to the next seed when a pass needs over 128 runs | 10, 30 s | 7, 38 s |
| Start from the shortest suffix that fails under any of up to 64 seeds | 3, 82 s | 16, 23 s |

Each series other than the two of ten runs was ended by its time limit, during a run of unknown length, and the seeds drifted before the last
row. Every completed run gave at most 19 steps. The 82 s seed has slow disks, and stayed near 34 steps for most of the time.

One explanation had exactly 24 lines, with five replicas and four fault actions. At most 14 steps are printed now.

## Budgets instead of time slices

A change of the lease policy (677cd0d0) gave `abort-on-timeout` another first failing seed. The test of the five promise mutants, which had taken
59 s, then failed after 823 s with 26 steps. The causes:

- That violation needs an election to end within a narrow interval, so few seeds of a candidate show it. Delta debugging then hardly
  advances, but only single passes were limited. Such a seed could use a third of the timeout, although a later one reduces in seconds.
- Of the 26 steps, 23 were setup, and the rename used three of them. The others only shifted the random latencies, and were removed chunk by chunk.
- A fault named its replica by index. Without the earlier failovers, the power loss of a leader hit a follower.
- After each removed setting, all settings were tried again, each with 16 seeds.

| Change | Evidence |
|---|---|
| Turns with a budget in executed steps, which doubles for each seed; a reduction resumes where it stopped | 4 of the 10 runs of `abort-on-timeout` left an unfinished seed for a better one, even before the last row's change. |
| Indexes rotate so that the recorded leader is the first leader; one edit removes all unused setup; settings go in chunks | Not measured alone. Seed 1 went to 6 steps in its first turn, in 32 s of CPU. Before, it had not ended in 45 s on six cores. |
| `--violation PROMISE` accepts any rule of the promise from further seeds | Seed 12 breaks `in-doubt-conflict`, which its transcription and the next 7 seeds do not. Without this it had no result after 130 s on one thread. |

Budgets count only the runs that one thread would make, so the result still does not depend on the thread count.

Each row starts `minimize --jobs 1` from the listed failing seeds. One run each, of a dev build, on a shared 32-core AMD EPYC machine at a load
average of 30 to 110. The last three rows were measured before the last change.

| Mutant | Seeds | Steps | CPU seconds, in the order of the seeds |
|---|---|---|---|
| `abort-on-timeout` | 1, 9, 11, 12, 13, 15, 18, 20, 21, 22 | 3 to 7 | 33, 7, 16, 150, 13, 25, 36, 4, 17, 86 |
| `success-while-frozen` | 32, 68, 77, 114, 185, 188, 207 | 5 to 20 | 13, 6, 97, 29, 72, 14, 45 |
| `waiter-leaks-lock`, with its test's campaign | 1, 2, 3, 4 | 19, all from seed 4 | 174, 134, 76, 45 |
| `early-lock-release` | 0, 1, 2, 3, 5 | 2 to 4 | 1, 14, 2, 2, 2 |
| `early-sync-reply` | 0, 1, 2, 5, 7 | 1 | below 2 |
| `reordered-overwrite` | 0, 1, 2, 3, 4 | 1 or 2 | below 2 |

On six cores that other reductions shared, the test of the five mutants took 50 s, and that of the leaked lock 119 s (244 s in the failed CI run).

What remains: further seeds keep the settings that `[vary]` chose for the first. Seed 12 has 8 shards of 5 replicas, so all its runs are slow.
The search ends at 20 steps with that turn's budget, so a script of 19 steps may not be a local minimum. The other mutants were not measured again.

## Bundles

A bundle is tar in Zstandard: the library keeps base images sparse, and ordinary tools can list it. One list of allowed
paths serves both directions, so a secret that is later added to the run directory stays out by default.

The history is included whole, so the checker sees the same input again. Cutting it at the violation was not tried: some
rules are decided only by later records or by the final scan. Bundles of the embedded campaign on processes take 0.8 to
3.5 MB, from run directories of 4.3 to 6.9 MB. A bundle of a full nightly run was not measured.
