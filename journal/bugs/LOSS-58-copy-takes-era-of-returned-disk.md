# LOSS-58: copies take the era of a returning current disk, and serve

**Found by** an independent tester of the fixes to restored shards.

**Symptom.** The current disks had begun an era after the copy, as after an upgrade. The copies waited for a stopped shard. One current
disk returned, and four of its vote requests were lost. The shard then gave `ENOENT` for a saved file, and confirmed a create that was
absent once all current disks were back.

**Cause.** The returning disk passed its term to the copies, which elected a leader in that era. `RestoreEvidence::advance`
took any later applied era for one that fences the newer disks.

**Fix.** A replica counts only an era that it began itself, or in which it was forced or elected by a forced replica. Followers
learn the result from their leader's appends.

**Test.** `tests/reproducers/store/copy-takes-era-of-returned-disk.py`. It now rejects any confirmed create, not only one that is lost later.

**Cost.** If another replica wins the first election of a new era on copies, it asks the other shards again and begins another era.
