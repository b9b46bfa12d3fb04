# LOSS-63: a repeated removal by address removed a running successor

**Found by** an independent tester of the fix of [LOSS-62](LOSS-62-advised-name-removes-replacement.md).

**Symptom.** A machine that had once been removed and added again took over the address of a lost one. While its name
did not resolve, a repeated `remove-machine ADDRESS` removed it too. No data was lost.

**Cause.** That fix accepted an ambiguous address whenever the host name did not select the machine.

**Fix.** Such an address is accepted only if that machine's agent does not answer there. If it is down and its name does
not select it either, nothing tells the repetition from the removal of a second lost machine.

**Test.** `tests/reproducers/machines/repeated-removal-by-address-removes-successor.py`.
