# VERDICT-48: a served disk has no concurrent commands

**Found by** an independent tester of crash states.

**Symptom.** `crash-test` passed a program that calls `fdatasync` before it has reaped an AIO write, and one that submits a record and its
commit mark together under `O_DSYNC`. A real drive can break both (H1, H2).

**Cause.** The disk completed each request before it accepted the next, so every write preceded the later flushes.

**Fix in `crash-test`.** The disk accepts `FUSE_ASYNC_DIO`, the loop device uses direct I/O, and the reply to an asynchronous write is
delayed. Whatever arrives before the reply is certainly concurrent with the write, so a delay that is too short only hides states.
With that capability the writer's counters no longer tell which requests form one call ([VERDICT-46](VERDICT-46-aio-write-tears-sector.md)).
That matters only where two requests meet inside a sector, and such a recording is discarded and repeated without concurrency.

| Flush that does not wait, `tests/data/concurrent_writes.py` | Before | After |
|---|---|---|
| Raw disk, AIO | Passes all 73 states | Fails at state 1 |
| Raw disk, io_uring | Passes all 73 states | Fails at state 1 |
| ext4, AIO | Passes all 93 states | Fails at state 2 |
| ext4, io_uring | Fails at state 2 | Fails at state 2 |

**Fix in `failover-test`.** Its disk blocks the FUSE thread during a flush, so a write waits in front of it instead. A power loss then
never keeps a write in flight, which is one of the legal outcomes.

**Rejected without a trial.** Reading the head of the program's completion ring would need no delay. But a program may act on an event
before it advances the head, and io_uring can link a flush to a write, so correct programs would fail.

**Open.** `disk serve` cannot repeat its writer, so it keeps one command at a time. It needs exact call boundaries for asynchronous
requests.

**Tests.** `flush_does_not_cover_asynchronous_writes_that_are_in_flight` and `tests/reproducers/harness/crash-test-orders-concurrent-aio.py` pass.
`tests/reproducers/harness/served-disk-orders-concurrent-aio.py` is an expected failure.
