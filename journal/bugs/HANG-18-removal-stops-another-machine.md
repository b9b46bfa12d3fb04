# HANG-18: `remove-machine` stopped the machine that had taken over an address

**Found by** an independent tester of clusters on several machines.

**Symptom.** A healthy machine returned with the IP address of a lost one. The removal of the lost one ended its
servers.

**Cause.** A call to an agent named no machine.

**Fix.** Every call names a machine index, and another machine refuses it, unless it only exchanges the
cluster state. Of two machines with one address, the bare
address selects the one that does not answer there.

**Test.** The reproducer `remove-machine-stops-another-machine.py`.

**Cost.** The agent call has a new field.
