# HANG-98: an abandoned machine took itself for its successor

**Found by** an independent tester of clusters on several machines.

**Symptom.** A forced drain missed the addition of a machine, and the next new machine got its index. When the first one returned, its agent stopped its
replicas and kept running as the other machine. `add-machine` refused it.

**Cause.** An agent knows itself only by its index, and the merge had replaced the record at that index.

**Fix.** An agent does not adopt a state in which its index has another machine id. Once the shards of its members serve, it ends its deployment like a removed machine, so it can be added again.
Its former replicas have no machine in the state, and are rebuilt after the rebuild delay.

**Test.** `tests/reproducers/machines/abandoned-machine-is-taken-for-its-successor.py`.
