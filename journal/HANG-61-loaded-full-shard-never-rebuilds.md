# HANG-61: a nearly full shard under load never rebuilds a follower

- **Found by:** the [review of changed promises](review-of-test-changes.md). `docs/replication.md` had gained this exception.
- **Symptom:** In the simulator, an empty follower makes no progress for 20 s while clients change 2,000 modes a second on nearly
  full disks. Commit `7c3aa55b` rebuilds it, but serves only a third of that load meanwhile.
- **Cause:** Since the fix of HANG-1, a leader gives up a transfer when the pinned tables have filled its log, and then begins it again.
- **Fix:** None yet. The shard would have to slow its clients down, or resume a transfer from a newer snapshot.
- **Test:** `tests/reproducers/simulation/loaded-full-shard-never-rebuilds.py`, an expected failure. It was not tried on real processes.
