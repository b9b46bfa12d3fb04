# VERDICT-41: `check` passed a run with an unexplained outage

**Found by** an independent tester of the harness.

**Symptom.** `check` gave `pass` for a run that the fix of VERDICT-21 had made `inconclusive` (H29).

**Cause.** That gap comes from the controller's observations, which the history lacks, and `check` did not read it from
report.json.

**Fix.** report.json has it as `unexplained_outage`, and `check` adds it like the other findings of the harness. No
other gap of a report has its source outside the history.

**Test.** `tests/reproducers/harness/check-drops-unexplained-outage.py`.
