# LOSS-58: copies take the era of a returning current disk, and serve

**Found by** an independent tester of the fixes to restored shards.

**Symptom.** The current disks had begun an era after the copy, as after an upgrade. The copies waited for a stopped shard. One current
disk returned, and four of its vote requests were lost. The shard then gave `ENOENT` for a saved file, and confirmed a create that was
absent once all current disks were back.

**Cause.** By the code, the returning disk passes its term to the copies, which elect a leader in that era. `RestoreEvidence::advance`
takes any later applied era for one that fences the newer disks. It could count only an era that this history began itself.

**Open.** No fix was tried.

**Test.** `tests/reproducers/store/copy-takes-era-of-returned-disk.py` is an expected failure.
