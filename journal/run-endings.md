# How a run ends

## A run that did not end after a rollback

The test that restores older disks on a whole shard usually took 12 to 18 s. In 81 runs, 14 at a time on 10 CPUs, two took
about 48 s and two had not ended after 60 s.

| Guess | Evidence |
|---|---|
| The restart rule keeps the shard waiting until `recovery_timeout_s` | Wrong: during the hang, `cluster status` showed a leader and two idle followers. |
| The rollback leaves no violation in the history | Wrong for the hung run: `flushline check` found `divergent-logs` in its first seconds. |

The cause was a chain of three steps:

1. One extra election before the rollback had shown the clients term 3. The restored shard elected a leader in term 2,
   which clients rightly ignore. So the history fell almost silent.
2. The live checker published a violation only after two further batches of 2,048 records. They never came, so the
   controller never started its 10 s limit for ending a run with a violation.
3. A subscription renewal that timed out started the next one. The load therefore never drained: the controller waited
   41 s, and then blocked for 30 s more while the load process waited for the same condition.

| Change | Test time with the lower term forced by two extra restarts |
|---|---|
| Renewals stop with the load, and the load process finishes without waiting | 32 s (3 runs), of which 20 s are the operation deadline |
| The live checker also drains its stages when the history is silent | 16 to 20 s (12 runs), of which 10 s are the limit |

Without the extra restarts the test takes 3 to 7 s (36 runs). The second guess describes a real case too: if the same
replica wins the reused term, its first entry equals the lost one and nothing diverges. `two-leaders` now also reports a
replica that leads one term in two processes.

## Progress of the bulk load and the scan

Both were single steps for the watchdog, so its default timeout grew by 20 s per million files, to 17 hours at 3 billion.
Each agent's heartbeat now says whether a load or a scan has advanced, and the default is 300 s at any size. The size of
the output directory would not have served, because the disks may be on other machines.

## Concurrent tests

The test runner starts one test per core. With 24 runs at once on 10 busy CPUs, 14 failed, nearly all by a timeout, and a
start took up to 48 s. Six at a time, all passed. A test that starts a cluster therefore reserves four cores.
