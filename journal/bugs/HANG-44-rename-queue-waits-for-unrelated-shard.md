# HANG-44: a rename waits for a stopped shard that it does not need

- **Found by:** an independent tester of the fix of HANG-36, which caused it.
- **Symptom:** of 256 renames onto one name, every second needed a stopped shard. Up to 87 of the other 128 timed out.
- **Cause:** after a stall, the origin's queue started twice as many renames as were still running. The healthy ones had ended
  and did not count, so each stall of 1 s removed only about two renames.
- **Fix:** a rename enters the queue only after its first fetches, so one that needs a shard that is already stopped stays outside.
  For a shard that stops later, each stall starts twice as many as the previous stall did. The 128 renames now take 2.7 s.
- **Test:** `interleaved_renames_overtake_those_that_wait_for_a_stopped_shard` in `crates/service/replica/tests/replica/contention.rs`,
  and `tests/reproducers/transactions/rename-queue-waits-for-unrelated-shard.py`.
- **Cost:** a rename that has to wait fetches its facts twice. If a shard stops while renames that need it are queued, those behind
  them are still delayed by 1 to 1.5 s for each doubling of the backlog.
