# OTHER-47: concurrent batch survives failed write

- **Found by:** an independent tester of the fixes to the clients.
- **Symptom:** `fs batch --concurrency` does not exit after a failed write of a reply while its input is open, and executes the next request.
- **Cause:** A regression of the fix of OTHER-33. The batch looked for a failure of the writing thread only before it waited for input.
- **Fix:** The batch ends as soon as the writing thread does.
- **Test:** `tests/reproducers/clients/concurrent-batch-survives-failed-write.py`.
