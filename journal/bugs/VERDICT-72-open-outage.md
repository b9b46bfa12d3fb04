# VERDICT-72: an outage that outlasted an operation counted as zero

**Found by** an independent reader of the reports.

**Symptom.** Ten operations timed out during a power loss of the whole cluster, and had a net latency of 8 s. An fsync across two such losses was "healthy".

**Cause.** The checker knew an outage only once a leader served again, because until then the stop of a follower looks the same. An fsync counted as
faulted only if a mutation that it covered ended after it began, and not if it waited for the outcome of one that had timed out before.

**Fix.** An outage also counts from the moment at which the leader is known to have stopped or stepped down. An fsync inherits the faults of the
unresolved mutations that it waits for.

**Test.** `outage_counts_before_its_end_once_the_leader_has_stopped`, and `operations_that_end_inside_an_outage_have_no_net_latency_and_are_not_healthy`.
