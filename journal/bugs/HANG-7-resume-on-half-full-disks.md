# HANG-7: `cluster resume` failed on half-full disks

**Found.** An independent tester of the store. With disks 55% full and one replica gone, the command timed out and the shard
served nothing.

**Cause.** The follower's snapshot did not fit beside its tree, and a format needed an answer of every member and the
verification of a quorum, even after a forced start.

**Fix.** Until it has applied an entry of its era, a forced replica formats once its leader has verified its copy and all
members that answer have data. The override also covers its start on the formatted disk.

**Test.** `forced_follower_without_space_for_two_trees_formats_without_the_absent_member` in
crates/service/consensus/tests/replication/resumption.rs, and tests/reproducers/store/resume-fails-on-half-full-disks.py.

**Cost.** The running replicas may have a single copy until the snapshot is installed.
