# LOSS-61: a repeated removal by host name removed a second machine

**Found by** an independent tester of the fix of LOSS-57.

**Symptom.** A host name was stored for one machine and resolved to another. `remove-machine` removed the latter, and
its repetition drained and removed the former. No data was lost.

**Cause.** The selection by stored name ignored removed machines, so the first removal changed what the argument meant.

**Fix.** A stored name selects its machine only if no other record, removed or not, has that name or is without a name
at the resolved address.

**Test.** `tests/reproducers/machines/repeated-removal-by-name-removes-second-machine.py`.
