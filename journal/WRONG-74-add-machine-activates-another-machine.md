# WRONG-74: `add-machine` of a host name ends the drain of another machine

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** The named machine had taken over the address of a lost one. The command exited with 0, and the named one stayed draining.

**Cause.** `add_machine` selects the first record with the address, and ignores the host name.

**Open.** No fix was tried.

**Test.** `tests/reproducers/machines/add-machine-activates-another-machine.py` is an expected failure.
