# VERDICT-32: last power loss has no record

- **Found by:** an independent tester of the harness.
- **Symptom:** If `disk serve` cannot write the record of its last power loss, it drops it and exits with 0, and so does `replay`.
- **Cause:** Only a later `power-on` writes the record again or reports the failure.
- **Fix:** `disk serve` tries again after an unmount or a signal, and exits with an error if that fails.
- **Test:** `tests/reproducers/harness/last-power-loss-has-no-record.py`.
