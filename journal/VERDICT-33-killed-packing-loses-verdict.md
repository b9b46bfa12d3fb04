# VERDICT-33: killed packing loses verdict

- **Found by:** an independent tester of the harness.
- **Symptom:** A passing run that is killed during `--pack` has no report, so `check` calls it `inconclusive`.
- **Cause:** The report is written only after the packing.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/harness/killed-packing-loses-verdict.py`, an expected failure.
