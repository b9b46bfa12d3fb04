# OTHER-1: a refused close leaked its file

- **Found by:** independent testers of the clients, of the mount, of transactions and of recorded histories.
- **Symptom:** An unlinked file was never reclaimed if its close met an outage, or more than 131,072 pending operations.
- **Cause:** The core left the repetition to the caller, whose `OpenFile` was consumed, and kept renewing the handle.
- **Fix:** That of LOSS-11.
- **Tests:** `close_is_repeated_until_the_shard_answers` and `refused_close_is_repeated` in
  `crates/client/client-core/tests/scripted/timeouts.rs`, and the reproducers.
