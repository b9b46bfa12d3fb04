# VERDICT-61: `failover-test` passed a service that stayed read-only

**Found by** an independent tester of the harness.

**Symptom.** With only `client.registers`, a test passed with five failovers, although no write succeeded after the first.

**Cause.** Any successful operation counted as the new acknowledgement that shows a recovery, and the history needed only one read.

**Fix.** After each fault, writes and reads must each succeed again. If the workload tries in vain, that violates `liveness`; if it has stopped trying, the test
is `inconclusive`. So is a history without a write. The stall of a fault is the longest of any one kind, so reads no longer hide a stall of the writes.
Every occurrence of `leader-then-successor` must find its successor.

**Test.** `harness/registers-pass-without-writes.py`.

**Found in the fix,** by an independent tester: a write that never returned counted as not attempted: `harness/hung-write-is-not-a-violation.py`.
