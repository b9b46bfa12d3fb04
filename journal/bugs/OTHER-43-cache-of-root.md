# OTHER-43: root's command broke a user's monitor directory

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** Every later scrape failed.

**Cause.** The cached `placement.toml` belonged to root.

**Fix.** It gets the owner of `topology.toml`.

**Test.** The reproducer `root-status-breaks-monitor-directory.py`.
