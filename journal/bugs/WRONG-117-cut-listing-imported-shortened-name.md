# WRONG-117: a `find` listing that was cut inside its last name imported the shortened name

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** The import created `resul` for `results.nc`, and exited with 0.
- **Cause:** The last record was accepted without its newline.
- **Fix:** It needs its terminator like every other, or the import ends with exit code 2. A cut between two records still cannot be recognized.
- **Cost:** A listing that was written without a final newline needs one.
- **Test:** `operator/cut-find-listing-imports-shortened-name.py`.
