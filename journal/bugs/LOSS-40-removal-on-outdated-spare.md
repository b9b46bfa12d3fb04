# LOSS-40: one outdated machine sufficed to remove a shard's only copy

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** A spare machine missed a drain and `cluster down`, and resumed at its boot. `remove-machine` then removed
the idle machine that had the data.

**Cause.** Giving up a machine that does not answer needed no majority, and the command did not ask the idle agents.

**Fix.** A change first merges the states that idle agents have stored. Only the start of a drain needs no majority; the
final removal does.

**Test.** The reproducer `remove-machine-while-down-beside-resumed-machine.py`.

**Cost.** If half of the machines are lost, `remove-machine` fails at its last step until enough of them are given up.
