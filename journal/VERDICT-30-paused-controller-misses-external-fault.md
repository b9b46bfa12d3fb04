# VERDICT-30: paused controller misses external fault

- **Found by:** an independent tester of the harness.
- **Symptom:** With external faults, a machine's outage while the controller is stopped or starved gives a false `violation`.
- **Cause:** Only the controller sees such outages, but since the fix of VERDICT-7 its starvation excuses no timeout.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/harness/paused-controller-misses-external-fault.py`, an expected failure.
