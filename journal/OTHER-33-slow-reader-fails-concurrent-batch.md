# OTHER-33: slow reader fails concurrent batch

- **Found by:** an independent tester of the clients.
- **Symptom:** `fs batch --concurrency` fails requests with `EAGAIN` on a healthy cluster if its reader pauses for longer than `--timeout`.
- **Cause:** By the code, `print_reply` blocks the thread that continues the other calls while their timeouts run.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/clients/slow-reader-fails-concurrent-batch.py`, an expected failure.
