# HANG-19: a machine that was lost during `add-shards` could not be removed

**Found by** an independent tester of clusters on several machines.

**Symptom.** `remove-machine` waited for the new shard's leader, and that shard for the lost machine.

**Cause.** The restart rule makes a new shard wait for all its members.

**Fix.** A drain forces the start of a shard that is not open, if the drained member is absent and a quorum of members
answer, none of which has flushed an entry. Such a shard has committed nothing.

**Test.** The reproducer `machine-lost-during-add-shards-cannot-be-removed.py`.
