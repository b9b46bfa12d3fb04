# HANG-11: a lock outlasts the outage of a middle participant

- **Found by:** an independent tester of transactions.
- **Symptom:** a rename between two healthy shards waited for as long as the middle participant of another rename was down.
- **Cause:** on the default route only reads and single-shard mutations caused a wound.
- **Fix:** any waiter does, after ten times the usual timeout, so a queue of healthy transactions still keeps its order. This also
  ends chains of two-shard transactions behind one stopped shard.
- **Test:** `crates/service/replica/tests/replica/outages.rs`.
- **Cost:** such a call waits about 1 s for each remaining stage of the blocking transaction.
