# HANG-85: a shard on copies made its current disks report a false rollback

**Found by** an independent tester of the fix of LOSS-46.

**Symptom.** With the current disks back, the shard served nothing until `accept-rollback`.

**Cause.** The copy resolved a prepare. That was its leader's first mutation, whose LSN it reported to the next shard.

**Fix.** A shard with a failed check resolves nothing, and reports no LSN.

**Test.** `tests/reproducers/backup/restored-shard-reports-resolution-as-grant.py`.
