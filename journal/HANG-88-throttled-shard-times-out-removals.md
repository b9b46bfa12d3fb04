# HANG-88: the throttle of a rebuild lets removals time out

- **Found by:** an independent tester of the fix of [HANG-61](HANG-61-loaded-full-shard-never-rebuilds.md).
- **Symptom:** On a nearly full shard, an empty follower behind a link of 12 Mbit/s throttles the two healthy replicas to about 11 chmods a second for
  80 s. With 500 calls in flight, they and another client's unlink time out after 30 s.
- **Cause:** The throttle applies to every entry, and the waiters for log space run in order. So a small removal waits behind all larger changes.
- **Fix:** None was tried. Removals, decisions and resolutions could be exempt, or the transfer could end once a waiter is some seconds old.
  The fix of HANG-61 stays: commit `7c3aa55b` times out in the same way, and a follower that is never rebuilt is worse.
- **Test:** `tests/reproducers/store/throttled-shard-times-out-removals.py` is an expected failure.
