# WRONG-53: a repeated `add-machine` ran a machine under an index that was not reserved

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** A partition interrupted `add-machine X`. Its repetition on the minority started X under the index that the
majority gave to Y.

**Cause.** The failed command had left an active record on the minority.

**Fix.** A new machine's record says `removed` until a majority has stored it. A failed addition may so use up an index.

**Test.** The reproducer `repeated-add-machine-on-minority-shares-index.py`.
