# HANG-23: import and export collapsed on a slow link

- **Found by:** an independent tester of the clients.
- **Symptom:** On a lossless link of 20 Mbit/s, an import sent three times its size and timed out, and an export failed with
  `QueueFull`.
- **Cause:** The client repeated requests that were still in the link's queue, its credits followed only the queue of the
  leader, and both commands had windows of many megabytes.
- **Fix:** The client does not repeat a request while late answers to earlier ones arrive, and an answer that spends 2 s
  outside the queue of the leader lowers the credits. Import and export keep about 3 s of their measured throughput in
  flight, and repeat a call after `QueueFull`.
- **Test:** `requests_in_the_queue_of_a_slow_link_are_not_repeated` in `crates/client/client-core/tests/scripted/credits.rs`,
  and `tests/reproducers/clients/transfer-collapses-on-slow-link.py`.
- **Cost:** A dropped request is repeated later while other answers are late. An export takes one more round trip for a
  directory of over 64 entries.

## Rebuilds

A leader repeated its whole window of 2 MiB after each election timeout without a new chunk, which is less than one chunk
takes at 6 Mbit/s. Now each response restarts the timer, and the timeout follows the interval of the responses and doubles
with each repetition. In `tests/reproducers/store/rebuild-repeats-chunks-on-slow-link.py` the link carried 1.8 instead of 3.5
times the snapshot, in 26 s instead of 49 s. A lost chunk can now wait 2 s instead of 250 ms.

The unavailable shards of journal/acceptance.md did not recur with one rebuild on a shared link of 6 Mbit/s: creates took at
most 0.4 s, before and after the change. Several rebuilds at once were not tried.
