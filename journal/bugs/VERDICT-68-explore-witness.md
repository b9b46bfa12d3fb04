# VERDICT-68: `explore` reported each crash of a witness as a failed recovery

**Found by** an independent tester of the harness.

**Symptom.** After a run that passed, `explore` exited with 1 and "the disk is not this replica's".

**Cause.** It opened every crashed disk as a store, which a witness does not have.

**Fix.** The states of a witness's disk are read by the witness's own decoder. Each must give the flushed record or one that a pending write states.

**Test.** `harness/explore-fails-on-witness-disk.py`.
