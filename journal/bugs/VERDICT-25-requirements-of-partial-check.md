# VERDICT-25: `check` kept requirements that were evaluated on a part of the history

**Found.** A developer, by reading the code while fixing VERDICT-2.

**Cause.** After an interrupted check, limits such as `max_timeouts` were met on the checked prefix. `check` completed the
history, copied those results, and could give `pass`.

**Fix.** If `check` reads more records than the run did, it evaluates the requirements on its own measurements. Coverage stays
that of the run, which can only miss a minimum.

**Test.** `requirements_are_evaluated_on_the_whole_history` in tests/check.rs.
