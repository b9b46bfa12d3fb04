# WRONG-74: `add-machine` ended the drain of another machine

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** Of two machines with one address, the host name of the second activated the first.

**Cause.** `add_machine` took the first record with the address.

**Fix.** Given a host name or a shared address, it selects a known machine as `drain-machine` does.

**Test.** The reproducer `add-machine-activates-another-machine.py`.
