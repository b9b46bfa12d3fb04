# OTHER-60: an import that was killed in its last steps could not resume

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** Every repetition failed with `ENOSPC` if the root's extended attributes had filled PATH.
- **Cause:** The marker of a repetition is longer, because it also names the first attempt.
- **Fix:** A repetition that cannot replace the marker keeps the stored one, which names the same import.
- **Test:** `tests/reproducers/clients/resumed-import-has-no-space-for-marker.py`.
