# HANG-61: a nearly full shard under load never rebuilds a follower

- **Found by:** the [review of changed promises](../review-of-test-changes.md). `docs/spec/replication.md` had gained this exception.
- **Symptom:** In the simulator, an empty follower makes no progress for 20 s while clients change 2,000 modes a second on nearly
  full disks. Commit `7c3aa55b` rebuilds it, but serves only a third of that load meanwhile.
- **Cause:** Since the fix of HANG-1, a leader gives up a transfer when the pinned tables have filled its log, and then begins it again.
- **Fix:** The transfer that follows such a one keeps its snapshot while it makes progress. Once checkpoints wait for space, the leader
  may use only as large a share of its spare log as it has sent of the remaining snapshot. A first transfer throttles nothing, nor does one that
  the follower has not accepted or that stalls for 2 s, so HANG-1 stays fixed.
- **Test:** `tests/reproducers/simulation/loaded-full-shard-never-rebuilds.py`. It was not tried on real processes.
- **Cost:** Mutations, removals too, wait during that transfer. In the test the longest call takes 13.5 s instead of 6.7 s, and none times out.
