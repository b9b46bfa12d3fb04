# SECURITY-4: an evicted client still got notices and combined reads

- **Found by:** an independent tester of the operator's tools, and a review of the journal.
- **Symptom:** After `cluster evict`, a watcher still received the names of new files. By the code, a read that a relay had
  combined with others succeeded too.
- **Cause:** An eviction left the subscriptions, and the leader did not know for whom a watcher's own session or a relay was
  reading.
- **Fix:** Both name their clients in `ReplyMode::OnBehalfOf`, and the leader refuses the read if it has evicted one. A relay
  tells only that client so, and the others retry. An eviction also ends the subscriptions of the client and of its watchers.
- **Tests:** `an_evicted_client_gets_no_notice_and_no_result_of_a_read_on_its_behalf` in
  `crates/service/replica/tests/replica/sessions.rs`, a test in `crates/service/relay/src/read_combiner.rs`, and the
  reproducer. `rust_client_recovers_from_a_restart_and_an_eviction` had required a notice after the eviction, and now
  requires the end of the watcher. The relayed read was not reproduced on processes.
- **Cost:** New wire messages. A combined read carries the id of each member, and the leader looks up each one's session.
