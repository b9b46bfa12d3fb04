# WRONG-58: a change succeeded although only one agent had it in a file

**Found by** an independent tester of the operator's tools, from the code. It was then reproduced.

**Symptom.** Two of three agents could not store a change, and restarted while the third was down. A command from another
directory did not see the change.

**Cause.** An agent keeps a state that it cannot store in memory, and counted toward the majority.

**Fix.** `configure`, `grow-disks` and the options of `cluster up` fail unless a majority has the change in its files.
Changes of machines and shards still succeed, because `add-machine`, `drain-machine` and `rebalance` are what relieves full
filesystems. They return with the agent or the directory that has them. A whole fix needs space that is reserved for the
state on every filesystem.

**Test.** The reproducer `setting-on-one-machine-is-lost.py`. `drain-on-one-machine-is-lost.py` is an expected failure.
