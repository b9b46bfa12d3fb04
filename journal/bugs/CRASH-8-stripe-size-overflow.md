# CRASH-8: the checker panicked on the sum of stripe sizes

**Found by** an independent tester of the harness.

**Symptom.** In a build with overflow checks, such as that of the tests, one of three runs of `full-coverage.toml` with
mount calls ended with `error`, and so did one simulation in 80 with many striped directories.

**Cause.** The checker evaluates votes ahead of the log, and there the size of a stripe can wrap below 0. The sum of the
sizes did not wrap.

**Fix.** It wraps, as it always did in a release build. The model's other arithmetic on sizes and link counts wraps,
saturates or is bounded by a check.

**Test.** `negative_size_of_one_stripe_is_subtracted`.
