# HANG-111: Python's `close()` hung in a signal handler, after Ctrl-C and after a fork

- **Found by:** an independent tester of the clients.
- **Symptom:** `close()` never returned.
- **Cause:** It waited until a count of pending calls was 0. A handler ran inside such a call, an exception skipped the decrement, and a child
  inherited the count of its parent's threads.
- **Fix:** The package has no lock and no counter any more. The C library holds that state, as in [LOSS-85](LOSS-85-second-close-confirms-unsaved.md). No
  handler runs within a C call, and each such call checks the process id before it takes a lock. The owner of a C object exists before
  that object, so an exception cannot leak it.
- **Cost:** A listing, and a changelog reader, is freed with its last Python reference.
- **Tests:** Three reproducers, and `test_interrupted_close_can_be_repeated`.
