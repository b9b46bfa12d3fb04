# HANG-46: aborts starve the fetches of a slow shard

- **Found by:** an independent tester of the fix of HANG-13, which caused it.
- **Symptom:** with flushes of 0.5 s on one stripe and 20 time changes a second of its directory, an unrelated rename onto that
  shard timed out.
- **Cause:** a fetch waited until the latest aborted prepare was saved, and compared again at each tick. The first attempts of a
  time change need no fetch, so new aborts kept that prepare ahead of the frontier.
- **Fix:** the answer waits only for the prepares that were aborted when the fetch ran, as the answer to a ping does. The rename
  now takes 1.9 to 2.4 s.
- **Test:** `tests/reproducers/transactions/aborts-starve-fetches-of-slow-shard.py`.
- **Cost:** the facts of a delayed answer are older by that delay, and the answer occupies a waiter meanwhile.
