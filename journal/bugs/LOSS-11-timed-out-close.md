# LOSS-11: a close that timed out got a live client evicted

- **Found by:** independent testers of the mount, of transactions and of recorded histories.
- **Symptom:** A minute after an outage, a busy mount got `ESHUTDOWN`, and another minute later its open unlinked files on
  healthy shards were deleted.
- **Cause:** The client forgot the handle and stopped its keepalives, but a shard reclaims a handle only by evicting the
  whole session.
- **Fix:** A handle is renewed until its shard has answered a close. After a close without such an answer, the core repeats
  it, with at most 256 in flight for each shard.
- **Tests:** `close_is_repeated_until_the_shard_answers` in `crates/client/client-core/tests/scripted/timeouts.rs`, and the
  reproducers.
