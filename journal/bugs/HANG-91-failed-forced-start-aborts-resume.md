# HANG-91: one shard's failed forced start aborted `cluster resume` for all

**Found by** an independent tester of the fixes to the operator's commands, from the code. It was then reproduced.

**Symptom.** A member stopped answering before its forced start. The command failed without waiting for the other shards,
so it accepted none of their rollbacks.

**Cause.** The forced starts of all shards had one result, as the preparations had in HANG-75.

**Fix.** Each shard keeps its own result. The command resumes the others, and then fails with every error.

**Test.** The reproducer `failed-forced-start-aborts-resume.py`.
