# VERDICT-56: a fault without any effect counted as effective

**Found by** an independent tester of the harness.

**Symptom.** A partition of a whole shard from its own shard selects no link. The run reported one effective fault, and `pass`.

**Cause.** An attempt was effective once any of its actions had applied, and setting an empty rule applies. So do preparations, load
bursts and repairs. The same hid a `drop` of a type that nobody sends, a degradation without parameters, damage for which no disk is
redundant, a flush failure without a flush, a freeze at a point that is never reached, and jumps, deaths and sequences of size zero.

**Fix.** `scheduler/effect.rs` names for each kind what shows its effect, in a match without a default. For a network fault that is
the servers' confirmation that its rules have affected a message. A static count of the selected links was not enough: it misses types,
samples and probabilities.

The stricter rule showed that `mixed-faults.toml` asks for more corruptions of leaders than its two shards tolerate, and the excess ones
were plain power losses. Such a fault now selects the disk that is damaged already.

**Limit.** A flush stall, a blocked read and a full disk count once they are in force. Real servers keep the confirmation in memory,
so an attempt whose servers all restart before its end is repeated.

**Test.** `fault_without_an_effect_is_ineffective` in `crates/testing/sim/tests/schedule.rs`, and
`partition_that_affects_no_message_is_inconclusive` in `tests/run.rs`.
