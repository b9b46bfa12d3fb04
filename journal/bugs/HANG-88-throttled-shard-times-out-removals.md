# HANG-88: the throttle of a rebuild lets removals time out

- **Found by:** an independent tester of the fix of [HANG-61](HANG-61-loaded-full-shard-never-rebuilds.md).
- **Symptom:** On a nearly full shard, an empty follower behind a link of 12 Mbit/s throttles the two healthy replicas to about 11 chmods a second for
  80 s. With 500 calls in flight, they and another client's unlink time out after 30 s.
- **Cause:** The throttle applies to every entry, and the waiters for log space run in order. So a small removal waits behind all larger changes.
- **Fix:** An eighth of the spare log is a reserve for removals, their prepares, decisions and resolutions, which pass the throttle
  until it is used. They then queue with the others, so they starve nobody. The throttle also counts the entries that are proposed but not
  yet in the log, or one batch of them could take the reserve.
- **Tests:** `tests/reproducers/store/throttled-shard-times-out-removals.py`, whose longest unlink now takes at most 0.2 s, and
  `priority_proposals_pass_the_throttle_until_their_reserve_is_used` in the consensus crate. No test has a transaction on a throttled shard.
- **Cost:** The other mutations get an eighth less of the log during such a transfer.
- **Still open:** Those can time out, as `tests/reproducers/simulation/throttled-shard-times-out-changes.py` shows. The spare log is fixed, so
  with enough calls in flight either they or the transfer must fail. The transfer wins: commit `7c3aa55b` times out in the same way, and a
  follower that is never rebuilt is worse.
