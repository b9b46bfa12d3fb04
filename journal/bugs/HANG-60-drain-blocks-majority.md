# HANG-60: a draining machine could leave no way to a majority

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** After the loss of a drain's target and of one more machine, `add-machine` advised `remove-machine`, and the
reverse. A regression of the fix of WRONG-19.

**Cause.** A draining machine does not count toward the majority, and ending its drain needed one.

**Fix.** Ending the drain of a machine that answers needs none.

**Test.** The reproducer `draining-machines-block-every-change.py`.
