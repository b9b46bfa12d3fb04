# OTHER-10: a machine that returned after its removal kept its disks

**Found by** an independent tester of clusters on several machines.

**Symptom.** The agent learned of its removal and became idle, with all its disk files.

**Cause.** The task that deletes disks stopped as soon as the machine was removed.

**Fix.** The agent ends its deployment only after one more attempt to delete them, with the confirmation of each shard's
leader.

**Test.** `machine_that_returns_after_its_removal_deletes_its_disks` in `tests/cluster/disks.rs`.
