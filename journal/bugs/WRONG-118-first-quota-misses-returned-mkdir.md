# WRONG-118: the first quota missed a mkdir that had returned

**Found** by an independent tester of the core.

**Symptom.** The decision of a cross-shard mkdir was late, and the cluster's first quota was set meanwhile. A later sync create left the user with 2 of 1 inodes.

**Cause.** A prepare reserves nothing while its shard knows no quota, and the shard reported its count without waiting for it.

**Fix.** The first report for a new quota waits for all earlier prepares that write an inode, by the mechanism of [WRONG-99](WRONG-99-edquot-after-returned-unlink.md).

**Test.** `history/first-quota-misses-returned-mkdir.py`.
