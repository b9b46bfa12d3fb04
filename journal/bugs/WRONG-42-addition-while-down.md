# WRONG-42: `add-machine` displaced a machine while the cluster was down

**Found by** an independent tester of the operator's tools.

**Symptom.** The new machine took the index of one with data, whose members got blank disks.

**Cause.** That of LOSS-37.

**Fix.** That of LOSS-37.

**Test.** The reproducer `add-machine-while-down-displaces-machine.py`.
