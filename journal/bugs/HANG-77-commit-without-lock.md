# HANG-77: a suspended `add-shards` placed a member on a removed machine

**Found by** an independent tester of the operator's tools, from the code. It was then reproduced.

**Symptom.** As in HANG-57, if the command was suspended for over 30 s while it held the state lock.

**Cause.** The first machine committed the placement without checking that the command still held the lock.

**Fix.** It checks that, and the command then fails and adds nothing.

**Test.** The reproducer `suspended-add-shards-places-on-removed-machine.py`.
