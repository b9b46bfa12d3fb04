# OTHER-20: dropping a session cancelled its started call

- **Found by:** an independent tester of the clients.
- **Symptom:** A create never executed if its future and the last handle of its session were dropped.
- **Cause:** Closing a session waited only for an fsync, which covers no call that has not returned.
- **Fix:** Each pending operation keeps its session open.
- **Tests:** `started_call_executes_after_its_future_and_its_session_are_dropped` in `tests/fs.rs`.
