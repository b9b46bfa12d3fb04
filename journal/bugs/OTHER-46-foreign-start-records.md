# OTHER-46: root left start records that the cluster's owner could not replace

**Found.** An independent tester of the [start records](LOSS-28-restored-shard-serves-before-check.md). Every server of the owner exited.

**Cause.** The new directory of the records belonged to its creator.

**Fix.** It gets the owner of the cluster directory.

**Test.** tests/reproducers/store/root-start-leaves-foreign-start-records.py.

**Cost.** None.
