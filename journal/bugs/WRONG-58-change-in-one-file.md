# WRONG-58: a change succeeded although only one agent had it in a file

**Found by** an independent tester of the operator's tools, from the code. It was then reproduced.

**Symptom.** Two of three agents could not store a change, and restarted while the third was down. A command from another
directory did not see the change.

**Cause.** An agent keeps a state that it cannot store in memory, and counted toward the majority.

**Fix.** `configure`, `grow-disks` and the options of `cluster up` fail unless a majority has the change in its files.
`add-machine`, `drain-machine` and `rebalance` are what relieves full filesystems, so a command that changes machines or
shards first carries out its change. It then stores the state again, and fails if agents that hold it only in memory still
keep it from a durable majority.

**Cost.** On full filesystems these commands exit with 4 although their change has taken effect. The error says so.

**Test.** The reproducers `setting-on-one-machine-is-lost.py` and `drain-on-one-machine-is-lost.py`.
