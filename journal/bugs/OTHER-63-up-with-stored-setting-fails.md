# OTHER-63: `cluster up` with a stored setting failed on full filesystems

**Found by** an independent tester of the operator's tools.

**Symptom.** After a drain on full filesystems, `cluster up` with an unchanged `--rebuild-delay` exited with 4.

**Cause.** The fix of WRONG-66 always committed the option, and the commit failed for the unstored drain.

**Fix.** The command commits an unchanged value only if no majority has the settings in its files.

**Test.** The reproducer `up-with-stored-setting-fails-on-full-filesystems.py`.
