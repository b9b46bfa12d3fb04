# OTHER-39: an import that is killed in its last steps cannot resume

- **Found by:** the [review of changed promises](review-of-test-changes.md). `docs/import.md` had gained this exception.
- **Symptom:** An import that is killed just after it has removed its marker leaves PATH without the extended attributes that did not fit beside the marker, and its repetition fails with `EEXIST`.
- **Cause:** The fix of OTHER-8 sets those attributes, and a mode without the owner's permissions, after the removal of the marker.
- **Fix:** None yet. The bug is open. A root with 16 KiB of attributes has no space for any marker, so a fix needs an operation that
  removes the marker and sets the rest atomically. A repetition that added what is missing without a marker could not tell this
  state from a finished import whose attributes a user has removed since.
- **Test:** `tests/reproducers/clients/killed-import-leaves-root-incomplete.py`, an expected failure.
