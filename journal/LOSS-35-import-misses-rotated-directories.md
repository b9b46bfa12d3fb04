# LOSS-35: import misses rotated directories

- **Found by:** an independent tester of transactions and imports.
- **Symptom:** If two directories exchange their names during an `import`, one subtree is imported twice and the other is missing, with exit code 0.
- **Cause:** Probably that of LOSS-36.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/clients/import-misses-rotated-directories.py`, an expected failure.
