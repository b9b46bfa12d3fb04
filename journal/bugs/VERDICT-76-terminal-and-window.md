# VERDICT-76: colours hid an acknowledgement, and a window split an eviction

**Found by** an independent tester of the manual, and a review of the journal.

**Symptom.** `jq` printed colours to the terminal of `crash-test`, so a check that looked for the plain line passed an unsafe program. By the code, the checker could
also call a mutation that an eviction failed an `unjustified-refusal`.

**Cause.** The acknowledgements had the raw output. The rule of [VERDICT-55](VERDICT-55-eviction-fails-unsent-mutation.md) looked for the eviction only in the current window of the history.

**Fix.** Control sequences are removed. A lane keeps such a failure until its next millisecond of history is known, and judges it then.

**Test.** `acknowledgement_counts_with_colours_and_is_missed_on_standard_error` and `eviction_in_the_next_window_explains_an_unsent_mutation`.
