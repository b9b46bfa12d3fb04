# SECURITY-41: an import with two root records merged both trees

- **Found by:** an independent tester of the manual.
- **Symptom:** The listing of `find private public` imported without a warning. The private files were then in a directory with mode 777 and another owner.
- **Cause:** The check for a repeated path exempted the root, and the last record won.
- **Fix:** A second root record fails like any repeated path. The destination then never gets the attributes of either.
- **Cost:** None.
- **Test:** `manual/second-root-record-replaces-first.py`.
