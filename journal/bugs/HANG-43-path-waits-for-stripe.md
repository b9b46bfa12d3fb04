# HANG-43: a path on the mount waits for a stripe that it does not need

**Found.** An independent tester of the mount's fixes. One stopped shard failed every path through a striped or in-doubt directory
with `ETIMEDOUT`, also to healthy files. Commit 7c3aa55b answered after 3 s.

**Cause.** The fix of WRONG-7. The kernel sends the same getattr for a path walk and for a `stat`, and 7c3aa55b answered both with
invented attributes.

**Fix.** None. It is the cost of that fix, and is open as a part of HANG-24, whose journal file has the attempts.

**Test.** tests/reproducers/mount/path-waits-for-unneeded-stripe.py, an expected failure.
