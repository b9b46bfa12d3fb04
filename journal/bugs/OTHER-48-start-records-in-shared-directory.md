# OTHER-48: root's start in a shared directory excluded its user

**Found by** an independent tester of the fixes to the start records.

**Symptom.** If root owned the cluster directory, shared it with a group and ran the first start after the upgrade, the
user's next `cluster up` timed out.

**Cause.** `starts/` got the owner and group of its parent (OTHER-46), but not its mode.

**Fix.** It gets the mode too.

**Test.** The reproducer `root-start-in-shared-directory.py`.
