# OTHER-69: `cluster resume` times out on a shard that waits for another's rollback

**Found by** an independent tester of the fixes to restored shards.

**Symptom.** The command names the waiting shard after its timeout, instead of failing at once with the rollback.

**Cause.** A regression of the fix of [LOSS-54](LOSS-54-copy-passes-check-against-other-copy.md), which was the worse bug. `wait_for_all_shards`
examines the shards in order, and a lower one now waits for the one with the rollback.

**Open.** No fix was tried.

**Test.** `tests/reproducers/store/resume-blames-waiting-shard.py` is an expected failure.
