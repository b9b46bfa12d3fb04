# OTHER-67: a machine that was added again cannot be drained by its address

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** It was added by IP address, removed, and added by host name. `drain-machine` refuses its address, and cannot use a name that
no longer resolves.

**Cause.** A regression of the fix of [LOSS-52](LOSS-52-repeated-removal-removes-another-machine.md), which was the worse bug. Its check takes the
machine's own removed record for another machine.

**Open.** No fix was tried.

**Test.** `tests/reproducers/machines/added-again-machine-cannot-be-drained.py` is an expected failure.
