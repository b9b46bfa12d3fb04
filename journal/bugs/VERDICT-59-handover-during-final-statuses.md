# VERDICT-59: a handover at the end of a run was a violation

**Found by** `nightly-10x.toml` at 240,000 operations/s with seed 52, on 73 machines at `28b5638a`.

**Symptom.** `liveness (not-idle): s7 has no leader after the last fault`, although s7 had served until the end of the load and served again within 0.1 s.

**Cause.** The runner waited until the cluster was idle, and then took one sample of all statuses. Between the two, the leader of s7 handed over because its host took its time. The sample
had its successor elected, but not yet serving.

**Fix.** The runner samples a shard again, for up to 2 s, while it has no serving leader or has a waiter. A shard that stays so is a violation as before.

**Test.** `shard_is_sampled_again_until_its_handover_has_ended` in `crates/testing/runner/src/final_statuses.rs`. No test hits that instant on real processes.
