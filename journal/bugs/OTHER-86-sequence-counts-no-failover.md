# OTHER-86: a `random-sequence` on the cluster counted no failover

**Found by** an independent tester of the harness.

**Symptom.** `failover_count` was 0 after 59 power losses of the only node.

**Cause.** The count depended on the kind and the target of a fault, not on what it did.

**Fix.** A fault is a failover if it ended the processes of the leader or of a quorum at any instant, or if the leadership has moved.

**Test.** `harness/random-sequence-counts-no-failover.py`.
