# VERDICT-33: killed packing loses verdict

- **Found by:** an independent tester of the harness.
- **Symptom:** A passing run that is killed during `--pack` has no report, so `check` calls it `inconclusive`.
- **Cause:** The report is written only after the packing.
- **Fix:** A run that packs writes its report before that too. The final report replaces it, with the time of the packing.
- **Test:** `tests/reproducers/harness/killed-packing-loses-verdict.py`.
