# OTHER-47: concurrent batch survives failed write

- **Found by:** an independent tester of the fixes to the clients.
- **Symptom:** `fs batch --concurrency` does not exit after a failed write of a reply while its input is open, and executes the next request.
- **Cause:** A regression of the fix of OTHER-33. It was not traced further.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/clients/concurrent-batch-survives-failed-write.py`, an expected failure.
