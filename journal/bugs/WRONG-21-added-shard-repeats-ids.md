# WRONG-21: a restored cluster repeated the ids of a shard that was added after the backup

**Found by** an independent tester of the operator's tools.

**Symptom.** After backup, `add-shards`, restore and `add-shards`, all new ids equalled ids of the original.

**Cause.** An added shard always started at number 1.

**Fix.** A restore stores the first number of its shard 0 in the configuration, and added shards start there. That is
2^42 above where any added shard of the original started, also in a chain of restores.

A cluster of an earlier release lacks that number, and does not know whether it was restored. Its added shards start at a
number from 2^40 to 2^41 that its cluster id determines, so a repetition is as unlikely as after an era.

**Test.** The reproducers `restore-repeats-ids-of-added-shard.py` and `earlier-restore-repeats-ids-of-added-shard.py`.

**Cost.** `deployment.toml` and `resume.toml` have format version 2. Ids that an earlier release has already
repeated stay as they are.
