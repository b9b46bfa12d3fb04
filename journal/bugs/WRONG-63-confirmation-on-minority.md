# WRONG-63: a repeated `add-machine` gave a machine two records

**Found by** an independent tester of the operator's tools, who listed it as WRONG-64.

**Symptom.** A partition interrupted `add-machine X` after one machine had stored its last state. The repetition on the majority
gave X a second index, and both records were active after the partition. `remove-machine X` then removed the unused one and
succeeded, while X had the only copy of a shard.

**Cause.** The majority had the first record as `removed`, with a version below that of its confirmation.

**Fix.** `add-machine`, `remove-machine` and `change-address` raise such a record of their address above that version.

**Test.** The reproducer `interrupted-addition-returns-from-minority.py`.
