# HANG-14: waiters for a stopped shard stop a healthy one

- **Found by:** an independent tester of transactions.
- **Symptom:** 131,072 renames to a stopped shard made their origin refuse all requests for 29 s.
- **Cause:** all requests shared one limit of 65,536 waiters.
- **Fix:** from 49,152 parked tasks on, a request is refused as overloaded if it would wait for a lock, a predecessor, a snapshot
  of stripes or a free slot of a fetch window. All others still run.
- **Test:** `crates/service/replica/tests/replica/outages.rs`.
- **Cost:** in that state, a call that meets any lock is retried by its client instead of queued.
