# HANG-42: a transfer waited for a compaction that was not due

**Found.** An independent tester of the store. The leader was low on space and had a damaged block, and the receiver of its snapshot paused for 3 s.
The receiver stayed a learner. The fix of [HANG-1](HANG-1-pinned-snapshot.md) caused it, so no release has it.

**Cause.** The sender dropped its stalled snapshot, and waited until the tree had one run or a pass over the whole tree had ended. Damage keeps
the runs from being merged, and the last pruning pass had left nothing to prune, so neither happened.

**Fix.** The transfer also starts again once the store finds no background job to run on its unpinned tree, whatever the reason.

**Test.** `store/released-snapshot-never-restarts-beside-damage.py`.
It moves the leadership to whichever replica is low on space. Before that, it missed its trigger whenever only the follower was.
