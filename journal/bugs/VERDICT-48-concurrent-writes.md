# VERDICT-48: a served disk has no concurrent commands

**Found by** an independent tester of crash states.

**Symptom.** `crash-test` passed a program that calls `fdatasync` before it has reaped an AIO write, and one that submits a record and its
commit mark together under `O_DSYNC`. A real drive can break both (H1, H2).

**Cause.** The disk completed each request before it accepted the next, so every write preceded the later flushes.

**Fix.** The disk accepts `FUSE_ASYNC_DIO`, the loop devices of the two testers use direct I/O, and the reply to an asynchronous write is
delayed. Whatever arrives before the reply is certainly concurrent with the write, so a delay that is too short only hides states.
The write reaches the model at its completion, or at a power loss as a command in flight. `disk serve`, `crash-test` and `failover-test` share that path.

With that capability the writer's counters no longer tell which requests form one call ([VERDICT-46](VERDICT-46-aio-write-tears-sector.md)).
That matters only where two requests meet inside a sector, and they are then joined. `disk serve` reports that with exit code 3. `crash-test` tests that
recording, and then one without concurrency. At first it tested only the second, and so still passed a program with such writes that does not wait.

| Flush that does not wait, `tests/data/concurrent_writes.py` | Before | After |
|---|---|---|
| Raw disk, AIO | Passes all 73 states | Fails at state 1 |
| Raw disk, io_uring | Passes all 73 states | Fails at state 1 |
| ext4, AIO | Passes all 93 states | Fails at state 2 |
| ext4, io_uring | Fails at state 2 | Fails at state 2 |

**Rejected without a trial.** Reading the head of the program's completion ring would need no delay. But a program may act on an event
before it advances the head, and io_uring can link a flush to a write, so correct programs would fail.

**Limits.** A power loss of `failover-test` keeps no write in flight, which is one of the legal outcomes. The server recognizes a kernel thread or an
untraceable writer as asynchronous only by `O_DIRECT`.

**Tests.** `flush_does_not_cover_asynchronous_writes_that_are_in_flight`, `asynchronous_writes_that_meet_inside_a_sector_stay_in_flight`,
`power_loss_keeps_any_subset_of_the_writes_in_flight_even_after_a_flush`, and the two scripts `tests/reproducers/harness/*-orders-concurrent-aio.py`.
