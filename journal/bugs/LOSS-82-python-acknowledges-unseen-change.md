# LOSS-82: a Python consumer acknowledged a record that it never saw

- **Found by:** an independent tester of the clients.
- **Symptom:** After Ctrl-C and `acknowledge()`, three of four signals had skipped one record without a `gap`.
- **Cause:** The C call moved the cursor, and Python ran the signal handler before it had converted and yielded the record.
- **Fix:** `flushline_peek_change` copies the record to the caller's buffer and leaves the cursor. `flushline_take_change` moves it. The iterator
  is a `map` over a `filter` with that C function, so no bytecode runs between the move and the yield, and therefore no handler. A number names
  the record, so of several threads only one takes it, without a lock.
- **Not chosen:** Counting the yielded records in Python just before `return`. That depends on where each version of CPython looks for signals.
  An object for each record that `__del__` frees would swallow the exceptions of handlers that run in it.
- **Cost:** One more C call for each record.
- **Tests:** The reproducer, and `test_interrupted_reader_acknowledges_exactly_its_changes`, which raises at each opcode of a read.
