# WRONG-57: a `placement.toml` without a cluster id overrode a restored cluster's machines

**Found by** an independent tester of the operator's tools, from the code. It was then reproduced.

**Symptom.** As in WRONG-39, with the file of an earlier release or of an inventory of one machine.

**Cause.** Neither file named its cluster.

**Fix.** Every new file names it. One without the id is ignored beside the `deployment.toml` of a cluster that this release
has created from an inventory.

**Test.** The reproducer `unnamed-placement-joins-restored-cluster.py`.
