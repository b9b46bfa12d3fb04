# OTHER-16: the tenth `cluster up` failed on a full filesystem

**Found by** an independent tester of the operator's tools.

**Symptom.** The command could not store `placement.toml`.

**Cause.** Each start raises the version of the private agent's record. From 9 to 10 the file grew by a byte, so it
could not be overwritten in place.

**Fix.** The first start with free space raises that version to 1,000,000,000, after which its length stays.

**Test.** The reproducer `tenth-start-fails-on-full-filesystem.py`.
