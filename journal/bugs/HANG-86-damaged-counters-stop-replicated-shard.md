# HANG-86: HANG-81 remained if every replica had the damage

**Found by** an independent tester of the fix of HANG-81.

**Symptom.** A shard of three whose counters were damaged on all replicas served nothing after the upgrade. Commit
`7c3aa55b` served the other records.

**Cause.** Only a sole replica deferred the skip of the inode numbers. The others waited for a repair that no peer could
give.

**Fix.** Every leader with damaged counters defers it.

**Test.** `tests/reproducers/store/damaged-counters-stop-replicated-shard.py`.
