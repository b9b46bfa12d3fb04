# OTHER-3: a client without handles lost its session after a pause

- **Found by:** independent testers of the clients and of transactions.
- **Symptom:** Every call failed with `ESHUTDOWN` after the client had been stopped for 145 s, or after a paused leader had
  returned.
- **Cause:** A shard refused a mutation that is older than its release watermark in the same way as an evicted client. And a
  deposed leader gave out its old frontier as `sent_after`, which made a new mutation that old.
- **Fix:** The first refusal is now `Expired`, and fails only that mutation. It carries the frontier, which proves a
  provisional mutation of the same term saved. Without that proof its outcome is unknown, and its dependents do not
  execute. No copy of it can execute later, so the session continues as after a loss. `PositionRequired` waits for a confirmation of the leadership, like a read.
- **Tests:** The tests whose names contain `expired_` in `crates/client/client-core/tests/scripted/timeouts.rs`, and
  the reproducers. The tests of late copies in `crates/service/replica/tests/replica/sessions.rs` expect the new refusal.
- **Cost:** A new wire message. The first mutation on a shard after 30 s without a reply from it takes one more round trip
  between the leader and a follower.
