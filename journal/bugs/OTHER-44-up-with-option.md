# OTHER-44: `cluster up` with an option failed before its warnings

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** With half of the machines absent it named none of them, and did not wait for the shards. A regression of
the fix of WRONG-19.

**Cause.** The change of the settings came first, and lacked a majority.

**Fix.** The command warns and waits as without the option, and then fails with an error that says that the cluster is
up. The tester's script demanded exit code 0, which would report a setting that did not change.

**Test.** The reproducer `up-with-option-needs-majority.py`.
