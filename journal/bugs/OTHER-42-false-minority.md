# OTHER-42: concurrent `add-machine` commands reported a false minority

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** With one machine paused, half of eight commands failed. A regression of the fix of WRONG-19.

**Cause.** A command counted the machines that it had just learned of as silent, and its wait for the lock as a wait for
a majority.

**Fix.** It asks those machines first, and the wait for a majority starts after the contention.

**Test.** The reproducer `concurrent-add-machine-reports-minority.py`.
