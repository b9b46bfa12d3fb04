# HANG-83: after lost replies, a client repeated one request every 0.4 s

- **Found by:** a sweep of the simulator, at seed 9300493.
- **Symptom:** a shard dropped its replies for 3.5 s, and the load then ended. A create timed out after 20 s on the healthy shard.
- **Cause:** since the fix of [HANG-23](HANG-23-slow-link.md), a late answer postpones the retransmissions that may be queued behind it. It counted as
  late by its first attempt, so the answer to each retransmission postponed those of all other sessions. Only an answer to a new request ended that.
- **Fix:** an answer is late only by its latest attempt. On a slow link, the duplicate that follows still shows the queue.
- **Test:** `answers_to_retransmissions_do_not_postpone_other_retransmissions` in `crates/client/client-core/tests/scripted/credits.rs`. Without the fix,
  8 of its 100 requests were repeated within 3 s.
- **Cost:** none measured.
