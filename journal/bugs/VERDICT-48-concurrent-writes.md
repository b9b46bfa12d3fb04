# VERDICT-48: a served disk has no concurrent commands

**Found by** an independent tester of crash states.

**Symptom.** `crash-test` passes a program that calls `fdatasync` before it has reaped an AIO write, and one that submits a record and its
commit mark together under `O_DSYNC`. A real drive can break both (H1, H2).

**Cause.** The disk completes each request before it accepts the next, so every write precedes the later flushes.

**Open.** A write must count as in flight until the program has seen its completion, and FUSE does not report that. With `FUSE_ASYNC_DIO` the disk
could delay its replies to find out which commands the program sends meanwhile. The disk ran with that capability before, and then could not tell which
requests formed one call, which left impossible states ([VERDICT-46](VERDICT-46-aio-write-tears-sector.md)). Treating every asynchronous write as
in flight would fail each program that does wait. A missing state is the lesser error. No delaying of replies was tried.

**Test.** `tests/reproducers/harness/crash-test-orders-concurrent-aio.py` is an expected failure.
