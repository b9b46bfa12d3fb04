# OTHER-57: `rolling-restart` failed on a member that its agent had not opened

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** Beside a drain or a rebalance, the command exited with 2, "this agent has no replica".

**Cause.** Since the fix of OTHER-52 it lists the members before each restart, and it waited only for the peers of the
next one.

**Fix.** It waits until every member is healthy.

**Test.** The reproducer `rolling-restart-fails-on-unstarted-member.py`.
