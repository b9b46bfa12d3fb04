# LOSS-43: `cluster resume` forced a shard that had recovered

**Found by** an independent tester of the fixes to restores, from the code. It was then reproduced.

**Symptom.** A shard recovered while the command copied a disk for another one. The command forced it without the member
that had returned. The reproducer shows the forced era; a loss needs that member to be the only one with an entry, as in
LOSS-32.

**Cause.** The command kept the statuses from before the copy. Its 3 s also began before it reopened disks, so after a slow
opening one status decided.

**Fix.** The 3 s begin after the reopening, and are repeated after the copies. Only the last round of statuses is used.

**Test.** The reproducer `resume-forces-shard-that-recovered.py`.

**Cost.** A resumption takes 3 s more if a stopped shard has only empty disks.
