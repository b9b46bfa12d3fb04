# HANG-75: one shard's error aborted `cluster resume` for all

**Found by** an independent tester of the fixes to restores, from the code. It was then reproduced.

**Symptom.** A disk path of one shard was a link, which a copy cannot replace. No shard was resumed.

**Cause.** The reopening and the copies of all shards had one result.

**Fix.** Each shard keeps its own error. The command prints it, resumes the other shards, and then fails.

**Test.** The reproducer `failed-disk-copy-aborts-resume.py`.
