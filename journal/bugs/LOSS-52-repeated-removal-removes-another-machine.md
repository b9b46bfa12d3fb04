# LOSS-52: a repeated `remove-machine` removed the machine that had taken over the address

**Found by** an independent tester of the operator's tools, from the code. It was then reproduced.

**Symptom.** A healthy machine had the IP address of a lost one. The first `remove-machine` of that address removed the
lost one, and its repetition the healthy one. The old host name of the lost one did the same.

**Cause.** The fix of HANG-18 chose only among machines that are not removed. Of one such machine, it checked no host name.

**Fix.** If the address or the given host name also belongs to a record with another host name, `drain-machine` and
`remove-machine` refuse, and ask for the machine's own host name. The address still names a machine that does not answer
and whose host name no longer resolves to it, because nothing else can.

**Test.** The reproducer `repeated-removal-removes-another-machine.py`.
