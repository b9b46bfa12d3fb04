# OTHER-80: the close of a cached open leaked its handle

- **Found by:** an independent tester of the leases.
- **Symptom:** A process closed a file and exited. After its unlink, the inode stayed until the session's eviction.
- **Cause:** The close came while the handle was being saved. It returned at once, and nothing waited for the client's later close of that handle.
- **Fix:** Such a close waits, within its timeout, until that handle is saved and closed. A dropped `OpenFile` keeps its session for as long.
- **Cost:** That close takes up to two flushes.
- **Tests:** `leases/closed-cached-open-leaks-handle.py` and `close_during_the_handle_request_ends_with_the_close_of_that_handle`.
