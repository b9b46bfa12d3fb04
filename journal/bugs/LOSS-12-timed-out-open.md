# LOSS-12: an open that timed out got a live client evicted

- **Found by:** independent testers of the clients and of the mount.
- **Symptom:** As LOSS-11, after an open that executed despite its timeout, or a provisional open that was saved after it.
- **Cause:** The client counted a handle only if the saved reply came before the timeout.
- **Fix:** A handle counts from its provisional reply on. An open that timed out is cancelled like any mutation, and closed
  if the shard had executed it.
- **Tests:** `open_that_timed_out_is_cancelled_and_closed_if_it_executed` and
  `provisional_open_that_is_saved_late_is_kept_alive` in `crates/client/client-core/tests/scripted/timeouts.rs`, and the
  reproducers.
