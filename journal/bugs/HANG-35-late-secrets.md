# HANG-35: a mount whose new token arrived late was dead for good

- **Found by:** an independent tester of the mount.
- **Symptom:** The token arrived 3 s after `rotate-secrets --finish`. Every later call on the idle mount failed.
- **Cause:** The rejected reconnections of an idle client ended its I/O thread, and nothing started another.
- **Fix:** Rejections stop a client only while a call or a watcher waits. `open_session` of a stopped client starts a new I/O
  thread, which reads the token again.
- **Tests:** `new_session_of_a_stopped_client_reads_the_token_again` in `tests/fs.rs`, and the reproducer.
