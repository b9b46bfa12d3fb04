# OTHER-41: a restored machine without replicas counted as an absent volume

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** After the agents' directories were restored, `cluster up` left it out. A regression of the fix of HANG-29.

**Cause.** Its empty `disks/` had a new inode.

**Fix.** A directory is refused only if a volume was mounted there, or a current member has run on the machine.
`replace-replica` makes the same check before it creates a missing disk.

**Test.** The reproducer `restored-spare-machine-is-refused.py`.
