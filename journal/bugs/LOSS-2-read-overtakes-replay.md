# LOSS-2: a path ignored its own replayed rename

- **Found by:** an independent tester of the clients.
- **Symptom:** After an outage longer than the timeout, an unlink by path resolved through a directory that its session had
  renamed provisionally, and deleted another saved file. fsync succeeded.
- **Cause:** Once all provisional mutations of a shard had reported their timeout, reads named no predecessor, and so could
  pass the replays.
- **Fix:** Every request names the last provisional mutation that has no final result.
- **Tests:** `read_follows_a_provisional_mutation_that_timed_out` in `crates/client/client-core/tests/scripted/timeouts.rs`,
  and the reproducer. `timed_out_mutation_is_still_replayed_in_order` had asserted the wrong order, and now asserts the right
  one.
- **Cost:** After a long outage, reads of a session wait for its replays on that shard.
