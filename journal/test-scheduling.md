# Running all tests together

## Problem

`.ci/run` took 24 to 40 minutes on 32 cores, and the target is 12. Cargo ran the test binaries one after another, so each waited for its
slowest test with most cores idle. Two reproducers ran alone, and no test's duration was recorded.

## Where the time goes

We ran each of the 1,820 tests of `122832d0` as a process of its own. The machine had 32 cores and, from other work, a load average of 80 to 110,
so the CPU times are reliable and the durations are too long.

| Tests | CPU time, s | Note |
|---|---|---|
| The two sweeps of all mutants | 2,770 | One of them takes 1,930 s, which is 8 minutes on four cores. |
| The other Rust tests | 2,320 | |
| 462 reproducers | 2,210 | They reserve 7,900 core-seconds, because most wait for timeouts. The longest takes 174 s. |

The sum is 228 s on 32 cores, which is the limit for the tests. With a reservation for each test it is about twice that.

## Options

| Option | Result |
|---|---|
| cargo-nextest | Not built. It reserves whole threads and pins no test, but reproducers reserve fractions of four cores, and an inconclusive one needs those cores to itself. Waiting for a lock inside each test would hold nextest's slots and lose its order. |
| Several test binaries at once | Not built. Their reservations are mutexes of one process, and each binary would keep its tail. |
| A process for each test, and one scheduler | Chosen, as `scripts/run-tests`. |
| Every test on one set of four cores | The longer sweep had not ended after 700 s. |
| The sweeps at the lowest priority on all cores | Chosen. They use the cycles that the other tests reserve and leave idle. The simulator's watchdog judges by CPU time. |
| Lower reservations for the reproducers | Not done. Their bursts meet production timeouts, and the sweeps already use the slack. |

Tests that shared no process before now run together, so each gets its own namespaces. Without a network namespace, the released clusters
with fixed ports would collide. Without a mount namespace, a reproducer's namespace would keep another test's mount alive.

## Result

One run of `.ci/run` at `0f23d321`, from a fresh clone on 32 cores with little other load, took 618 s. One of its 1,947 tests failed, because of a change to the agents.

| Phase | Wall time, s | CPU |
|---|---|---|
| Test build, lints and tools together | 165 | Saturated |
| `cargo package`, and the release build of cargo-deny | 103 | About 10% busy |
| Tests, until the last sweep ended | 255 | Saturated, apart from the last 50 s |
| The remaining tests | 94 | 50 to 85% busy, limited by reservations |

The tests used about 8,000 CPU-seconds, so their 349 s are 1.4 times the limit of 250 s. The second phase is since gone: cargo-deny is
built without optimization, in 180 CPU-seconds, and packaging runs beside the build.

The next run, at `d6778aca`, passed all 1,952 tests in 525 s: 167 s for the checks and the build, and 357 s for the tests. Its only missed race was
`simulation/memory-grows-while-prepare-is-unresolved.py`. A whole run on two cores has not been timed.

A missed race can also hide a lost test: after the log got its archive, LOSS-8's script never reached its snapshot, and still passed.
So read the lines `MISSED RACE` after a change of the service.

## Tests that failed now and then

| Test | Cause | Change |
|---|---|---|
| LOSS-13, OTHER-3: a stopped process had exited | All scripts shared the process group of `cargo test`. When the shell that started it exits, that group becomes orphaned, and if it has a stopped member the kernel sends SIGHUP and SIGCONT to all. In an experiment with the same namespaces, the stopped child died of SIGHUP, and survived with `setsid`. That the original failures had this cause is not proven. | Each test and script has its own session. |
| HANG-36, HANG-52: timeouts | Their 1,024 renames run one at a time, each with two or three flushes, and all must end within 30 s. So 10 ms of delay per flush fails them, and the filesystem was shared with every other test. | Their disk files are on a private tmpfs, and they no longer run alone. Their workloads and limits are unchanged. Each still fails in 3 of 3 runs before its fix, at `27d5371e` and at the parent of `793b778b`. |
| `promise_audit`: `ESTALE` | Probably [WRONG-72](bugs/WRONG-72-repeated-walk-gives-estale.md), which is fixed. The audit's moves of ancestors on two mounts, at a higher rate and mostly under pauses and power losses, gave no `ESTALE` in 114,000 calls. | None. The audit accepts no `ESTALE`, so the remainder in WRONG-17 can still fail it. |
| HANG-42, OTHER-3: missed races | Not reproduced: at a load average of about 100, they reached their triggers in 8 of 8 and 9 of 9 runs. | None. A missed race fails no test, and the runner prints it. |
