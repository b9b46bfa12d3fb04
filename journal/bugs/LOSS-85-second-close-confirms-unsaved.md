# LOSS-85: a second `close()` in Python succeeded with nothing saved

- **Found by:** an independent tester of the clients.
- **Symptom:** While one thread waited in `close()`, that of another returned at once. The process exited, and its create was lost. A `close()` after an
  interrupted one did the same, which is a part of LOSS-97.
- **Cause:** Python set a flag before the fsync, and a second caller looked only at that.
- **Fix:** `close()` is one call of `flushline_shutdown`. That waits for the pending calls, makes one fsync, and gives its result to every caller.
  The memory is freed only with the Python object.
- **The same in `fsync`:** A second tester found that a handler's exception discarded the `EIO` of an `fsync`, which names a loss only once. A built-in
  `map` now stores that result before a handler can run, and the next `fsync` or `close` raises it unless this one has.
- **Cost:** A repeated `close()` raises the error of the first again.
- **Tests:** `leases/python-second-close-confirms-unsaved.py`, `leases/python-interrupted-fsync-hides-loss.py` and `test_interrupted_close_can_be_repeated`.
