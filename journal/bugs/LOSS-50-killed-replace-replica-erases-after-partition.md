# LOSS-50: a killed `replace-replica` can erase the disk after a partition

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** The disk was erased 8 s after the kill. The shard had permitted it, so the other replicas had every saved
entry.

**Cause.** The fix of LOSS-44 relies on the close of the connection, which TCP retransmits later than the agent repeats
its exclusion.

**Fix.** While it waits, the command sends `ConfirmErasure`, one at a time. The agent erases only if two arrive within 5 s
after the shard's permission. The second answers the reply to the first, so the command ran after the permission. Each
request for an exclusion needs such a confirmation too. Without one, a stopped server restarts on its disk.

**Cost.** A new request to the agent, and about 40 ms for each confirmation. A suspended command erases nothing until it
continues.

**Test.** The reproducer `killed-replace-replica-erases-after-partition.py`.
