# WRONG-44: a new cluster adopted the map of another one

**Found by** an independent tester of the operator's tools, from the code.

**Symptom.** In a directory with another cluster's `topology.toml`, a new cluster began with that cluster's removed
members.

**Cause.** Only the size of the stored map was compared.

**Fix.** Its cluster id must match too.

**Test.** `new_cluster_ignores_the_map_of_another_one` in `tests/cluster/directories.rs`.
