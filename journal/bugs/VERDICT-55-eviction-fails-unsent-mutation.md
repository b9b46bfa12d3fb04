# VERDICT-55: an eviction gave a false `unjustified-refusal`

**Found by** the simulator, in seed 9615636 of the [audit](../audit.md).

**Symptom.** A client was evicted less than 1 ms after it had submitted a mutation to a shard without a leader. The
checker reported a liveness violation.

**Cause.** An evicted session fails its unsent mutations, and records them before the operation that reports the
eviction. The rule knew only the timeout of a provisional predecessor as a reason.

**Fix.** The rule accepts such a failure if the eviction of that session follows within 1 ms. [VERDICT-76](VERDICT-76-terminal-and-window.md) covers
the end of a window between the two records.

**Test.** `eviction_fails_an_unsent_mutation_at_once`.
