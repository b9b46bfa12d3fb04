# OTHER-6: a moved sole replica formatted an empty disk

**Found.** An independent tester of the store. After `drain-machine`, a sole replica on an empty disk wrote a superblock and
waited for ever, instead of exiting.

**Cause.** Any member with an index above 0 assumed that it had a predecessor to copy from.

**Fix.** The server tells the replica whether the cluster map names another member of its shard.

**Test.** tests/reproducers/store/moved-sole-replica-formats-empty-disk.py.
