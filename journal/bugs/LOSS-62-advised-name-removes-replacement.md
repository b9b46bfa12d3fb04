# LOSS-62: the advised host name removed the replacement of a lost machine

**Found by** an independent tester of the fix of LOSS-57.

**Symptom.** `remove-machine` refused the address of a lost machine because a removed one had had it, and advised its
host name. That name selected the running replacement. No data was lost.

**Cause.** The refusal assumed that a machine's host name selects it.

**Fix.** An address is refused only if that name leads to it.

**Test.** `tests/reproducers/machines/advised-name-removes-replacement.py`.
