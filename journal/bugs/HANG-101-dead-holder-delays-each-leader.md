# HANG-101: a dead holder delayed one leader after another

**Found by** a sweep at `23adacb0`. Seed 4104535, of the profile "replays", was `inconclusive` with 260 timeouts. Among about 8,100 seeds, 4105449, 4106817, 4107804 and 4109094
of that profile were `inconclusive` too. Each has a dead holder, and several terms that end about 2.3 s after their election.

**Symptom.** Two holders died in the first 2.3 s. Until 26 s, almost every mutation waited, although several terms outlasted the 2.2 s that a leader waits for them.

**Cause.** A leader deleted the record of an expired holder only in its periodic cleanup. That runs 2 s and 2.5 s after the election, so the record outlived the wait by 0.3 s.
The fault scheduler starts the next fault as soon as the shard serves again. Here that was about 70 ms after the wait, so each successor found the record and waited in full.

**Fix.** The tick that ends the wait also runs the cleanup, before it wakes the changes. So a leader that has saved one of them has saved the deletion too, unless more records are due than one entry holds.
Terms shorter than 2.2 s still never end the wait, because a leader cannot know how long its predecessors have waited.

**Test.** `scenarios/leases/dead-holder.scenario`. With the fix, those five seeds pass, and so do 300 seeds of that profile alone.
