# VERDICT-31: external partition is a violation

- **Found by:** an independent tester of the harness.
- **Symptom:** With external faults, a partition between two server machines gives a false `violation`.
- **Cause:** The controller sees no outage, and the agents probe no link.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/harness/external-partition-is-a-violation.py`, an expected failure.
