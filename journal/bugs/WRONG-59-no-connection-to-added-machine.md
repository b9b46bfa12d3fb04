# WRONG-59: a command never connected to a machine whose addition it had seen halfway

**Found.** A stress run of the reproducers: the test of WRONG-53 failed in 6 of 24 runs on a busy machine. The fix of WRONG-53 caused it, so no release has it.

**Symptom.** `add-machine` said that the cluster is not running. `cluster down` exited with 0 and left the machine running.

**Cause.** A new machine's record says `removed` until a majority has stored it. A command opens no connection to a removed machine, and
opened one later only if the address changed. Each call then failed like one to an idle agent.

**Fix.** A command also connects when a record stops being `removed`.

**Test.** tests/reproducers/machines/cached-reservation-hides-added-machine.py.

**Cost.** None.

An independent tester of the operator's tools reported the same bug as WRONG-65.
