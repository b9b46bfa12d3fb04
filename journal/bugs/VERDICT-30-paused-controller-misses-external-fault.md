# VERDICT-30: paused controller misses external fault

- **Found by:** an independent tester of the harness.
- **Symptom:** With external faults, a machine's outage while the controller is stopped or starved gives a false `violation`.
- **Cause:** Only the controller sees such outages, but since the fix of VERDICT-7 its starvation excuses no timeout.
- **Fix:** With external faults, the controller counts as needed by every operation. As for any machine, its starvation must cover an eighth of the timeout.
- **Test:** `tests/reproducers/harness/paused-controller-misses-external-fault.py`.
