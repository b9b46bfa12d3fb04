# HANG-87: HANG-77 remains if the first machine misses the removal

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** The new shard had a member on a removed machine, and the repetition of `add-shards` timed out.

**Cause.** The commit checks only the first machine's own lock, which a majority without that machine does not take
over.

**Fix.** None yet, and no code was tried. The commit would have to renew the lock on a majority.

**Test.** The reproducer `suspended-add-shards-keeps-lock-of-first-machine.py`, an expected failure.
