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
  commit it, as fsync then reports.

## A call in doubt still held the window

- **Found by:** an independent tester of the first fix.
- **Symptom:** A rename that was prepared before its deciding shard stopped let its session make only 4,095 further mutations on the healthy origin.
- **Cause:** A request could acknowledge only all mutations below one sequence number, and the rename needs its reply record for fsync.
- **Fix:** A selective acknowledgement passes up to 256 old mutations. A request now pins each predecessor that it has named, instead of
  only the lowest, so a delayed attempt still finds their records. Giving up the outcome of the call would have been simpler, but fsync promises it.
- **Tests:** `a_selective_acknowledgement_frees_slots_and_survives_a_restart` in `crates/service/replica/tests/replica/sessions.rs`,
  `later_mutations_are_acknowledged_past_an_unresolved_one_and_its_predecessor` in `crates/client/client-core/tests/scripted/retries.rs`,
  and `tests/reproducers/transactions/in-doubt-call-blocks-healthy-shard.py`.
- **Cost:** One byte in each request, and an allocation for each that names a predecessor. While a session has exceptions, each of its requests and
  reply records lists them. A reply record stores them after its other fields.
- **Still open:** More than 256 such calls of one session still hold its window, as
  `tests/reproducers/transactions/many-in-doubt-calls-block-healthy-shard.py` shows.
