# WRONG-52: an import split a hard link without a report

- **Found by:** an independent tester, as a lead.
- **Symptom:** If a new file's first name was unlinked between the reads of its two names, they became separate files, with
  exit code 0.
- **Cause:** The report needed a link count above 1 at the second read.
- **Fix:** The walk remembers which of these files had several names.
- **Test:** `names_of_one_file_are_linked_or_reported_after_an_unlink` in `crates/client/transfer/src/tree.rs`.
