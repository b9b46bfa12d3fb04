# WRONG-1: fsync succeeded after a mutation with an unknown outcome

- **Found by:** an independent tester of recorded histories.
- **Symptom:** A create of an evicted session failed with "the outcome is unknown" and was not saved. The next fsync
  succeeded.
- **Cause:** fsync covered such a mutation only if it had been sent.
- **Fix:** fsync names every change of the namespace that returned `Evicted`. A call whose path was not resolved has no
  operation to name, so in an evicted session an fsync that names nothing fails with `Evicted`.
- **Tests:** `eviction_fails_the_session_permanently` in `crates/client/client-core/tests/scripted/provisional.rs`, which now
  expects the unsent mutations too, and the reproducer.
