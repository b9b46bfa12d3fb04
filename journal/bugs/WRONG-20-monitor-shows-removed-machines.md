# WRONG-20: monitoring showed only removed machines

**Found by** an independent tester of clusters on several machines.

**Symptom.** With fresh copies of the four documented files, the metrics had none of the current machines once all
original ones were replaced.

**Cause.** Without `placement.toml`, the only known agents were those of the creation.

**Fix.** A command that caches the cluster state also records changed machines in `deployment.toml`.

**Test.** The reproducer `monitor-files-show-only-removed-machines.py`.

**Cost.** `deployment.toml` has format version 2. Version 1 is still read.
