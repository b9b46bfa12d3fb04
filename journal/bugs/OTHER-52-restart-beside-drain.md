# OTHER-52: `rolling-restart` and `grow-disks` failed beside a drain

**Found by** an independent tester of the operator's tools.

**Symptom.** They failed with "this agent has no replica", or waited for a removed member to lead.

**Cause.** The members of a shard were listed once.

**Fix.** They are listed before each restart, and a step on a member that the shard has removed counts as done. `upgrade`
lists the replicas of a machine just before its restart.

**Test.** The reproducer `rolling-restart-fails-beside-drain.py`.
