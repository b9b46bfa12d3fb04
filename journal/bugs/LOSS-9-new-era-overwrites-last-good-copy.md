# LOSS-9: a new era overwrote the last good copy

**Found.** An independent tester of the store. After `cluster resume` with one damaged block on the leader, a snapshot erased
the follower's good copy. Without a third replica the shard deadlocked instead.

**Cause.** In a new era, a follower behind the leader's frontier requests a snapshot. The leader took any request as proof that
the follower had no usable copy. The repair in turn needs a follower that has caught up.

**Fix.** An append says whether the leader has damage. The follower then accepts any match at or beyond its own committed
entries, catches up from the log and supplies the range. A request says whether it answers such an append, and a leader with
damage discards the other requests and the transfers that they began.

**Test.** `new_era_keeps_the_last_good_copy` in crates/service/consensus/tests/replication/resumption.rs,
tests/reproducers/store/new-era-snapshot-overwrites-last-good-copy.py and
tests/reproducers/store/resume-deadlocks-with-repairable-damage.py.

**Cost.** One flag in each of two messages. The model of eras shows that the weaker match is safe unless a restored shard has
reused positions. In that case the sampled hashes of LOSS-22 are the only guard while the leader has damage.
