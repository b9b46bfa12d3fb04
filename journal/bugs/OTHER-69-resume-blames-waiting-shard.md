# OTHER-69: `cluster resume` times out on a shard that waits for another's rollback

**Found by** an independent tester of the fixes to restored shards.

**Symptom.** The command names the waiting shard after its timeout, instead of failing at once with the rollback.

**Cause.** A regression of the fix of [LOSS-54](LOSS-54-copy-passes-check-against-other-copy.md), which was the worse bug. `wait_for_all_shards`
examined the shards in order, and a lower one now waited for the one with the rollback.

**Fix.** While a shard waits, the command also examines the shards that it waits for.
`cluster up` names no rollback. After its timeout it names the first shard that does not serve, and refers to `cluster status`.

**Test.** `tests/reproducers/store/resume-blames-waiting-shard.py`.
