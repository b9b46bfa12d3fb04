# LOSS-4: a leader ignored the cancellation of a waiting request

- **Found by:** independent testers of the clients and of transactions.
- **Symptom:** An unlink that had timed out executed when another shard returned, and deleted a newer file. Meanwhile it held
  the window of 4,096 mutations, which stopped its session on a healthy shard.
- **Cause:** The leader took every message for a parked request as a duplicate, and dropped its mode. The client also sent
  `Cancel` only with the next retransmission, up to 4 s after the timeout.
- **Fix:** A cancellation replaces the parked request. It takes the reply lock, so it precedes any transaction that the
  origin has not prepared. If the origin has prepared one, it stops repeating its vote and sends a wound. The client sends
  `Cancel` at the timeout.
- **Tests:** `a_cancellation_stops_a_transaction_that_waits_for_another_shard` in
  `crates/service/replica/tests/replica/sessions.rs`, `cancellation_precedes_the_next_call` in
  `crates/client/client-core/tests/scripted/timeouts.rs`, and three reproducers.
- **Cost:** None. Only the deciding shard can abort a prepared transaction, so a vote that is already on its way can still
  commit it, as fsync then reports. Until that shard answers, the call still holds its window.
