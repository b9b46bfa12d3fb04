# LOSS-57: the host name of a removed machine removed another one

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** A repeated `remove-machine` removed the machine that had taken over the address, while that one was rebooting.

**Cause.** The fix of LOSS-52 accepted an ambiguous argument for a silent machine whose host name resolved elsewhere,
because no other argument could select it.

**Fix.** A stored host name now selects its machine without resolving to it, so an ambiguous argument is always refused.

**Test.** The reproducer `removed-host-name-removes-another-machine.py`.

**Cost.** A lost machine whose address a removed one had under another name must be named by its host name.
