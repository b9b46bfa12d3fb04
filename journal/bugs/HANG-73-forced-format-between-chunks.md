# HANG-73: a forced follower without space never formatted its disk

- **Found by:** CI, through the reproducer of HANG-7.
- **Symptom:** After `cluster resume` on half-full disks, the follower logged "no space for a snapshot" every 2 s, and the shard never served.
- **Cause:** The follower evaluated its space query only when a chunk failed, which had to be 0.25 s to about 1 s after the query's start.
  Since the fix of [HANG-23](HANG-23-slow-link.md), the leader repeats an unanswered chunk only every 2 s by the time it has verified a large disk.
- **Fix:** Every message of the leader evaluates the query. It allows no format once the follower's log has moved, since the snapshot then did fit.
- **Tests:** `forced_follower_without_space_for_two_trees_formats_without_the_absent_member` in
  `crates/service/consensus/tests/replication/resumption.rs` now also delays the verification, and
  `tests/reproducers/store/resume-fails-on-half-full-disks.py`. Both fail without the fix.
- **Cost:** None.
