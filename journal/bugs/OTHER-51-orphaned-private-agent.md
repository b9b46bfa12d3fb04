# OTHER-51: `cluster up` failed right after a killed one

**Found by** an independent tester of the operator's tools.

**Symptom.** 7 of 160 starts failed with "Connection refused" or "another agent uses".

**Cause.** The killed command's private agent held the directory's lock, on a port that no file had yet.

**Fix.** `cluster up` repeats its opening for up to 20 s while the lock's holder does not listen at the recorded address. By
then that agent has exited, or has resumed the cluster and recorded its port.

**Test.** The reproducer `orphaned-agent-prevents-start.py`.
