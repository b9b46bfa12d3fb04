# HANG-63: after the upgrade, one stopped shard stops all others

- **Found by:** an independent tester of the fixes to restores.
- **Symptom:** If one machine does not return from the upgrade, even the shards without a replica on it serve nothing, until the
  stopped shard starts or an operator runs `accept-rollback`. Commit `7c3aa55b` serves the healthy shards.
- **Cause:** The disks of earlier releases have no [start record](LOSS-28-restored-shard-serves-before-check.md). At its first start,
  a shard therefore cannot rule out a restore, and waits for the answer of every other shard.
- **Fix:** None. It is a cost of the fix of LOSS-28. Trusting a disk without a start id and a record would end the wait, but would
  miss a restored directory of an earlier release.
- **Test:** `tests/reproducers/machines/upgrade-without-one-machine-stops-all-shards.py`, an expected failure.
