# HANG-1: a snapshot that a follower could not take stopped the leader

**Found.** An independent tester of the store, with a full host, and with one of five replicas down and another lagging. After some
thousand `chmod` calls every mutation timed out, and removals freed nothing.

**Cause.** The leader kept the snapshot as long as the follower answered heartbeats. A pinned tree is not compacted when space is
scarce, so checkpoints stopped and the log filled.

**Fix.** The sender drops its snapshot if it has made no progress for 2 s while a compaction is needed, or whenever the log is full for
lack of space. It keeps repeating its unanswered chunks, which make the follower format its disk, and starts again after a compaction. An
unanswered transfer also starts again when the tree has shrunk by an eighth, because the follower decides by the stated size.

With the replicas on one filesystem, the follower then stayed low on space, because the other disk files kept all that they had ever
reserved. A store whose reservation exceeds its need by half now releases the excess, and it purges its deleted records while a peer is low on space.

**Cost.** On a nearly full shard, a load that fills the log within one transfer makes it start again, and
[is then throttled](HANG-61-loaded-full-shard-never-rebuilds.md).

**Tests.** `transfer_to_a_follower_without_space_does_not_stop_the_leader` in the consensus crate, and the three scripts of HANG-1.
