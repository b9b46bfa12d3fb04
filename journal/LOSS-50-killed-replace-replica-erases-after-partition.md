# LOSS-50: a killed `replace-replica` can erase the disk after a partition

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** The disk was erased 8 s after the kill. The shard had permitted it, so the other replicas had every saved
entry.

**Cause.** The fix of LOSS-44 relies on the close of the connection, which TCP retransmits later than the agent repeats
its exclusion.

**Fix.** None yet, and no code was tried. The command would have to confirm each attempt, so it must tell a refusal from
an erasure whose reply was lost.

**Test.** The reproducer `killed-replace-replica-erases-after-partition.py`, an expected failure.
