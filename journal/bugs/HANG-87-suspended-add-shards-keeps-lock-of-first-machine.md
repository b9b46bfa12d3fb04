# HANG-87: HANG-77 remains if the first machine misses the removal

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** The new shard had a member on a removed machine, and the repetition of `add-shards` timed out.

**Cause.** The commit checks only the first machine's own lock, which a majority without that machine does not take
over.

**Fix.** The command renews its lock on a majority before the first machine commits. That machine can still hold a placement
alone, if the command is killed then. So the repetition of `add-shards` also moves the members of unopened shards away from
removed machines.

**Test.** The reproducers `suspended-add-shards-keeps-lock-of-first-machine.py` and
`killed-add-shards-places-on-removed-machine.py`.
