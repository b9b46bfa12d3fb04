# OTHER-29: corrected pipe still cannot resume

- **Found by:** an independent tester of the clients.
- **Symptom:** A piped import refuses its repetition with `EEXIST` if the correction, or a live source, changes one of its first 128 inodes.
- **Cause:** By the code, a repetition must match every stored digest, and those include the mtime and duplicates.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/clients/corrected-pipe-still-cannot-resume.py`, an expected failure.
