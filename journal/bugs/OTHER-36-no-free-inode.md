# OTHER-36: an upgraded cluster needed a free inode to start

**Found by** an independent tester of the operator's tools.

**Symptom.** A cluster of commit `7c3aa55b` on one machine did not start on a filesystem without free inodes.

**Cause.** The fix of OTHER-16 lengthens `placement.toml` once if there is space, and looked only at the blocks.

**Fix.** It looks at the inodes too. A file is also rewritten in place when a quota is exceeded.

**Test.** The reproducer `upgraded-cluster-needs-free-inode.py`.
