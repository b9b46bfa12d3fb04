# WRONG-21: a restored cluster repeated the ids of a shard that was added after the backup

**Found by** an independent tester of the operator's tools.

**Symptom.** After backup, `add-shards`, restore and `add-shards`, all new ids equalled ids of the original.

**Cause.** An added shard always started at number 1.

**Fix.** A restore stores the first number of its shard 0 in the configuration, and added shards start there. That is
2^42 above where any added shard of the original started, also in a chain of restores.

**Test.** The reproducer `restore-repeats-ids-of-added-shard.py`.

**Cost.** `deployment.toml` and `resume.toml` have format version 2. A cluster that an earlier release restored lacks
the number.
