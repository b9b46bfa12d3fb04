# WRONG-39: a cached `placement.toml` hid the current machines

**Found by** an independent tester of the operator's tools.

**Symptom.** Fresh copies of the four monitor files had no effect once a scrape had cached the state, also after a
restore.

**Cause.** `placement.toml` overrode `deployment.toml`, and named no cluster.

**Fix.** The machines of both files are merged. `placement.toml` names its cluster, and that of another is ignored. A
cluster on one machine omits the name, because a longer file could not be stored on a full filesystem.

**Test.** The reproducer `cached-placement-hides-machines.py`.

**Cost.** `placement.toml` has format version 2.
