# OTHER-66: a backup failed if a drain moved its only source

**Found by** an independent tester of the operator's tools.

**Symptom.** The backup of a healthy cluster made no progress until its timeout.

**Cause.** The copy kept the members of the cut, and took another cut only after one of them had reported the loss of
its snapshot.

**Fix.** A copy that stalls for 2 s refreshes the map. A removed member counts as one that has lost its snapshot.

**Test.** The reproducer `backup-fails-beside-drain.py`.
