# SECURITY-42: a shard that was added again repeated inode ids

**Found** by an independent tester of the operator's tools.

**Symptom.** After a restore from a copy that predates `add-shards`, the shard was added again and granted the same ids. With a data directory, a new file held another user's contents.

**Cause.** A restored shard skips ids because it notices the restore. An added one has no earlier state, and always started at the same number.

**Fix.** The disk of an added shard has a record that makes its first leader skip a random count of 2^38 to 2^39 ids, as in a new era. All replicas still start from one image, so no
command has to distribute a random number. Two histories overlap with a probability of the ids that they used divided by 2^38, as two eras do.

The first version skipped again if a check of another shard was pending, which the checker reported as `wrong-grant`. The one skip now serves for both.

**Not built.** A floor that grows with the wall clock would also cover the unnoticed rollbacks of LOSS-23. It needs a trusted clock in the server, and makes every id large after any restart.

**Cost.** The inode numbers of an added shard start above 2^38.

**Tests.** `operator/shard-added-again-after-copy-repeats-ids.py`, and `operator/added-shard-on-simulated-disks-repeats-ids.py` from a tester of the fix, which had missed the loader of simulated disks.
