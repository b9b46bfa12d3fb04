# VERDICT-45: two AIO writes of one batch counted as one call

**Found by** an independent tester of the harness.

**Symptom.** Two writes of one `io_submit` that met inside a sector never left the state between them, and `disk serve`
exited with 0.

**Cause.** That of [VERDICT-46](VERDICT-46-aio-write-tears-sector.md): both requests were queued before the disk read
the caller's counters.

**Fix.** The same as for that bug.

**Test.** `tests/reproducers/harness/served-disk-joins-batched-aio-writes.py`.
