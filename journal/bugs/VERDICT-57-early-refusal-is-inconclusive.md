# VERDICT-57: a refusal at the start of an overload made a run inconclusive

**Found by** a sweep of 20,000 seeds, of which 3415685954 on commit `122832d0` was `inconclusive`.

**Symptom.** The report said that operations had timed out too early to judge liveness, although none had timed out.

**Cause.** A client refuses an operation that is older than a sixth of its timeout, here 1.17 s. The checker took a refusal after more than 1 s for
an expiry, unless the process had meanwhile had a result that was itself delayed. At the start of an overload, one process had had only prompt ones.

**Fix.** A refusal within 3 s is a result if the shard has given the process any result since the invocation. The verdict is no weaker: a delay below 3 s
could only be a gap and never a violation, a silent shard still leaves that gap, and later refusals are judged as before.

**Test.** `refusal_within_the_service_time_is_a_result_if_its_shard_has_answered` in `crates/testing/checker/tests/histories/refusals.rs`.
