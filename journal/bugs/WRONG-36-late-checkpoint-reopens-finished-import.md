# WRONG-36: a suspended attempt reopened a finished import

- **Found by:** an independent tester of the clients.
- **Symptom:** The marker returned, and the next repetition restored removed files and undid a chmod.
- **Cause:** A checkpoint created the marker if it was absent.
- **Fix:** A checkpoint only replaces a marker of the same source, and otherwise ends the attempt with `EEXIST`. After a
  suspension it precedes further calls. An attempt removes a marker early only if no other has rewritten it, and gives PATH
  its mode back if it restricted it after another had finished.
- **Test:** `tests/reproducers/clients/late-checkpoint-reopens-finished-import.py`.
- **Cost:** One more read for each checkpoint. Calls that the suspended process had already queued can still create their
  entries.
