# LOSS-64: a repeated removal removes a successor with the same name and address

**Found by** an independent tester of the fix of [LOSS-63](LOSS-63-repeated-removal-removes-successor.md).

**Symptom.** A replacement has the host name of a lost machine and takes over its address. `remove-machine` removes the
lost one, and its repetition drains and removes the replacement. No data is lost.

**Cause.** The command names a machine only by its name or address, and both now belong to the replacement. By the code,
the same holds for a successor without a host name.

**Fix.** Each machine has a [permanent id](../machine-register.md#names), which the commands accept. A removal records how many machines the cluster
had, so an address or a name that matches both a removed machine and one that already existed then is refused.

**Test.** `tests/reproducers/machines/repeated-removal-removes-successor-with-same-name.py`.
