# HANG-63: after the upgrade, one stopped shard stops all others

- **Found by:** an independent tester of the fixes to restores.
- **Symptom:** If one machine does not return from the upgrade, even the shards without a replica on it serve nothing, until the
  stopped shard starts or an operator runs `accept-rollback`. Commit `7c3aa55b` serves the healthy shards.
- **Cause:** The disks of earlier releases have no [start record](LOSS-28-restored-shard-serves-before-check.md). At its first start,
  a shard therefore cannot rule out a restore, and waits for the answer of every other shard.
- **Fix:** None is safe. Take two histories of the earlier release. In one, the shard stops, and the upgrade follows. In the other, its
  files are copied, it saves more entries, of which only the stopped shard knows, and the copy is written back in place before the
  upgrade. That release stores nothing outside the disk, so the running machines hold the same bytes in both. File times do not tell them
  apart either: nothing has recorded the earlier ones, and a copy in place keeps the birth time. A shard that serves in the first
  history therefore serves in the second, which is LOSS-28. Only the stopped shard or the operator knows which one it is, and the
  wait ends with the answer of either.
- **Test:** `tests/reproducers/machines/upgrade-without-one-machine-stops-all-shards.py`, an expected failure.
