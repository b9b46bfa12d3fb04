# HANG-56: a shard that can decide nothing lets calls lock healthy shards

- **Found by:** an independent tester of transactions.
- **Symptom:** while a shard awaited `accept-rollback` or its flushes stalled, one rmdir that needed it blocked the listing of its healthy parent.
- **Cause:** that shard answered fetches and pings, so it counted as available.
- **Fix:** it answers neither while it awaits the operator, or while an entry has been unsaved for 0.5 to 1 s
  ([HANG-58](HANG-58-prepares-for-stalled-shard.md)).
- **Still open:** a shard notices a stall only after it has written something. On an idle shard the first call therefore still takes its
  locks. A flush for each answer would detect that, but add to the load of every shard whose calls are delayed.
- **Tests:** `tests/reproducers/transactions/restored-shard-lets-calls-lock-healthy-shards.py`, and for the open case
  `tests/reproducers/transactions/idle-stalled-shard-lets-call-lock-healthy-shard.py`.
- **Cost:** none.
