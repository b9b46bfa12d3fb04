# WRONG-54: discard-damage does not name a rename whose decision it gives up

- **Found by:** an independent tester of the fix of HANG-52, which caused it.
- **Symptom:** the command gave up the decision of a rename that had started on its highest shard, and did not print that it may leave half of it.
- **Cause:** it had its own copy of the rule for the deciding shard, which did not know the new route.
- **Fix:** the service and the command share `Proposal::find_deciding_shard`. The search for such copies found one more effect of that route:
  the highest peer that a backup's cut reports had omitted the first shard. It includes it again; no wrong backup was seen.
- **Test:** `tests/reproducers/store/discard-omits-target-first-rename.py`.
- **Cost:** none.
