# SECURITY-15: any local user could hold `placement.lock`

**Found by** an independent tester of the operator's tools.

**Symptom.** The agent stored no state, and rebuilt no lost member.

**Cause.** The file had mode 0644, and a reader can lock a file.

**Fix.** It is created like `topology.lock`, with mode 0600. An existing one loses the read permission of those who may
not write it.

**Test.** The reproducer `any-user-locks-placement.py`.
