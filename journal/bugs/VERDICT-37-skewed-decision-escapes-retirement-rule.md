# VERDICT-37: `wrong-retirement` forgot a report before its decision arrived

- **Found by:** an independent tester of the harness, by reading.
- **Symptom:** On several machines, a report that passed an unresolved prepare could go unjudged.
- **Cause:** The report was dropped after 256 further resolutions, and clock skew can put the decision after those.
- **Fix:** A resolution is also kept for the clock uncertainty.
- **Test:** `report_resolution_long_before_skewed_decision`.
- **Limit:** A report to only some shards is still not judged if no decision names the prepare. It then allows no decision to be deleted, so it is harmless.
