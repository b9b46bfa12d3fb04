# HANG-56: restored shard lets calls lock healthy shards

- **Found by:** an independent tester of transactions and imports.
- **Symptom:** While a shard awaits `accept-rollback` or its flushes stall, a new call that needs it locks healthy shards. One rmdir blocks the listing of its healthy parent.
- **Cause:** Such a shard still answers fetches and pings.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/transactions/restored-shard-lets-calls-lock-healthy-shards.py`, an expected failure.
