# HANG-52: renames onto one name abort each other after an outage

- **Found by:** an independent tester of transactions.
- **Symptom:** after a pause of the target's shard of 5 to 7 s, 35 to 80% of 1,024 renames onto one name timed out.
- **Cause:** that of HANG-36, which the origin's queue only hid until a stall released a large batch. The name determines the replaced
  inode, but a rename locked the inode that it had predicted, often before the name. Each success therefore aborted all other attempts, which
  first queued for the lock of a deleted inode and deadlocked with those on another route.
- **Fix:** the queue is gone. Contending renames start at the shard of their target, and wait there for the name in the ordinary lock
  queue, without holding a lock. That shard chooses the participant for the inode that the name has at that moment. This is safe because no
  prepare exists yet, so a transaction id still has one deciding shard. Deadlocks with other routes are resolved by age.
- **Tests:** `crates/service/replica/tests/replica/contention.rs`, and
  `tests/reproducers/transactions/renames-onto-one-name-livelock-after-outage.py`.
- **Cost:** a contended name is in doubt during each such rename, so its readers wait for the decision, and through an outage of the
  rename's deciding shard, which is usually that of the source. The same holds for `stat` and listings of the target's directory: with four
  writers and the source's shard paused, an independent tester saw `stat` time out in 7 of 7 pauses, and in none before. In one run, 1,000
  pairs of renames with the same source took 16.5 s instead of 7.5 s. Such renames still run one at a time, with two or three flushes each. A prepare stores the first shard of its
  route after its other fields, and the wire has the new message `Outdated`.
