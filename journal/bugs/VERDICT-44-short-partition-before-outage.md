# VERDICT-44: a short partition before an outage was a violation

**Found by** an independent tester of the harness.

**Symptom.** With external faults, a partition that became the disconnection of one machine after 2 to 2.5 s gave a
false `violation`.

**Cause.** The fix of VERDICT-31 took two failures whose first probes were up to 2 s apart for one outage of a machine.
The controller sees that outage up to 1 s late, and the sum reached the 3 s after which a timeout needs an explanation.

**Fix.** The starts may be 1 s apart: probes are 0.5 s apart, and the first one after a failure fails. The margin of 2 s
applies only to the ends.

**Test.** `tests/reproducers/harness/short-partition-before-disconnection-is-a-violation.py` and
`partition_remains_and_machine_outage_is_removed`.
