# WRONG-56: an export splits a file that gets its second name meanwhile

- **Found by:** an independent tester of the clients, as a lead.
- **Symptom:** Both names are listed as separate files, with exit code 0.
- **Cause:** The export remembers the path only of a file that has several names when it is read.
- **Fix:** None yet. The bug is open. A fix needs the path of every exported file, so an index on disk to keep the memory bounded.
- **Test:** `tests/reproducers/clients/export-splits-newly-linked-file.py`, an expected failure.
