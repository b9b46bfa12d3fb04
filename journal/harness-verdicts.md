# One driver, and verdicts that the harness can defend

## One vocabulary and one loop

Campaigns and scenarios had separate names, defaults and translations for the same faults, and three loops ran a test.
The copies had diverged: the simulator stalled the flushes of a disk without power, and processes skipped that action.

| Option | Result |
|---|---|
| Keep two types, and share a table of names | Parameters and defaults could still diverge. Not built. |
| One enum that derives both serde and clap (chosen) | A new fault is one variant and one match arm. Serde reports no path inside a flattened enum, so the file reader finds the offending key by removing keys until the error changes. |

`partition` could not keep both of its defaults. Cutting off clients in scenarios would have hung documented files, whereas
leaving them connected in campaigns keeps every file running and is the harder case for safety. So the campaign default
changed. `lossy-network` and `degrade-network` differed only in their default loss, and stay two names.

The refactor was expected to remove lines, and did not. The commit with the `Driver` trait added 1,365 and removed 1,187,
about 70 of the added ones being the parity test: a trait with two implementations repeats each signature three times.

The parity scenario applies every action in every process state. It found a real fault of the harness: a flush failure
that was still pending after `recover` fired during the final scan.

## Timeouts on a machine that does not run the service

| Option | Result |
|---|---|
| Treat a server that answers no status poll as starved | A deadlocked server does not answer either, so real liveness bugs would pass. Not built. |
| Let each process report gaps in its own event loop | It trusts the code under test, and a busy loop looks like a gap. Load processes do it, servers do not. |
| Sample the stopped state and run-queue delay from `/proc` every 250 ms (chosen) | It is independent of the server, and tells waiting for a core from being busy. |

The first version took the union of all periods. On 250 machines that came to 16 s of a 38 s run, from unrelated periods
of 0.1 to 1.5 s, so it would have excused every timeout. The sum is now per machine.

In 66 runs, a random choice among controller, agent, load process and servers was stopped, stopped 90% or more of the
time, or put at idle priority beside a busy loop, for 2 to 70 s. The operation deadline and the recovery timeout were 4 s.
53 runs passed, 12 were inconclusive, 1 was an error (a load process stopped for 70 s), and none was a violation.
Of 50 later runs with stops of 2 to 30 s or idle priority, 38 passed and 12 were inconclusive.

## A slow recovery

The recovery timeout now restarts when a replica that lags reaches a new maximum of its flushed position, applied position
or snapshot chunk. Counting received chunks instead would let a transfer that keeps restarting look like progress, and
counting every replica would let a healthy leader hide a stuck follower.

## Mutants on real processes

The first version of `full-coverage.toml` detected 37 of 43 mutants at the first attempt (seed 1, dev build). It missed
`foreign-disk-accepted`, because the foreign log had a lower term; `repair-from-lagging-peer`, because no peer lagged
during a repair; and `unsaved-retirement`. After adding leadership transfers on the source shard and background flush
stalls, one run of each of the three was a violation. Nothing was added for the third, so its detection is a matter of
chance. `no-detour`, `uncommitted-exclusion-counts` and `released-copy-executes` were also undetected.

A second pass over 46 mutants detected 41. Besides those three it missed `timeout-counts-pause` and
`change-time-only-grows`; a clock jump of 400 s instead of 100 s then detected the latter. Overlapping faults,
released sessions, a dead link that excuses no timeout, and a pause after a clock jump then detected the other four.

With paths, striped directories, backups and an added shard, one run each detected 17 of the 21 mutants of later features.
It missed `server-ignores-added-shards`, `hidden-stripe-gap`, `staggered-backup-cut` and `backup-trusts-pause`.
Seed 1 now detects all four:

| Mutant | Why it was missed | Change |
|---|---|---|
| `server-ignores-added-shards` | Faults restarted the servers after the growth, and a restart repairs this mutant. | A second shard is added after the last restart. The overloaded run took 170 s, of which 45 s are the wait for idle shards. |
| `hidden-stripe-gap` | Only 1% of the watchers chose the striped directory. | At least half of them do. |
| `staggered-backup-cut`, `backup-trusts-pause` | Only the simulator delayed a coordinator's messages, so real leaders paused and cut almost at once. | Both drivers share the delay. At twice the probability, an overloaded run completed only 8 backups, against 11 to 15. |

Of 14 other mutants that we then ran again, `foreign-disk-accepted` and `unsaved-retirement` were missed, so their earlier
detections were chance. The foreign disks now return after the loss of a quorum, 14 times instead of 6. Seed 1 then
detects that mutant, after 168 s, and seed 3 does not. **`unsaved-retirement` remains undetected.** In short runs, one of
about 130 `deposed-leader` faults exposed it, with durations from 0.3 to 1.4 s, and late copies of messages between shards
never did.

On a machine with four to seven runnable threads per core, seed 2 has 238 to 746 timeouts where 100 are allowed, with or
without those features. In the run that we examined, most were renames. Seed 1 has 12 to 42. Moving the new operations to
their own group or to the last phase did not help, and the limit is unchanged.

The timeouts of seed 2 grow with CPU starvation: 36 in the simulator, and 147, 689 and 1,201 in runs that were starved
for 31, 52 and 67 s. Of the 689, about 575 were random renames between directories, which that seed issues 120 times a
second on a few shared names. Such a rename needs several shards at once while up to four of six are faulted, and its
p90 was 5.9 s against 1.8 s for renames of unique names. We infer that their lock queues are close to saturation. With 7.5 s of
starvation seed 2 passed, but with 95 timeouts, so it has almost no margin.

Seed 14 of `simulation-full-disks.toml` is inconclusive because 18% of its operations are refused, all for shard 1. That
shard is so full that it delays a session's additional reply records for up to 5 s. Its six clients then have few mutations
in flight, take the `Overloaded` refusals as an overload, and shed new operations. Without faults 3,100 operations are
refused, with them 2,871. With 300 clients only 4 are, and with 52,000 files instead of 56,000 none, and both runs pass.
The delay is the documented protection of the reserve, so we changed neither it nor the requirement.

Runs without a mutant found two faults of the harness. The job that reaches `ELOOP` ended early in 4 of 7 runs, probably
by repeating a move that had timed out but taken effect. Later, its move over five shards timed out at every attempt
during continuous faults, so the chain now spans two. And one run was a false `wrong-recovery`: the log had wrapped
inside its unflushed tail, so recovery rewrote the first unflushed frame separately, and the checker took that frame for a
new one.
