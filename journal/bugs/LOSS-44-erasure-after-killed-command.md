# LOSS-44: the agent erased a disk after `replace-replica` was killed

**Found by** an independent tester of the operator's tools, from the code. It was then reproduced.

**Symptom.** An agent that was cut off from the other machines erased the disk when the network returned. The shard's
permission was valid, but the verification of the peers was outdated, and the operator had cancelled.

**Cause.** The request ran for its whole timeout, whatever became of its connection.

**Fix.** The agent stops asking for the permission once the connection has closed, and does not use one that arrives
afterwards. A stopped server restarts on its disk.

**Test.** The reproducer `killed-replace-replica-erases-disk.py`.
