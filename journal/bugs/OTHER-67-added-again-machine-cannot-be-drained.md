# OTHER-67: no argument could drain a machine that was added again

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** A machine was added by its IP address, removed, and added by its host name. Once that name did not resolve,
`drain-machine` and `remove-machine` refused both.

**Cause.** The fix of LOSS-52 demanded the host name, and the argument had to resolve.

**Fix.** Both commands accept a stored host name that does not resolve. They still refuse the address and give that name,
because the records look the same as after the takeover of a lost machine's address.

**Test.** The reproducer `added-again-machine-cannot-be-drained.py`.
