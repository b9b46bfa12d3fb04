# WRONG-43: a directory that knew only removed machines took the cluster for down

**Found by** an independent tester of the operator's tools, from the code.

**Symptom.** `cluster down` exited with 0 while the cluster ran.

**Cause.** The idle agents answered that they do not run the cluster.

**Fix.** If no agent runs it, a command reads the states that they have stored, and asks the machines named there. A
machine that never learned of its successors cannot name them.

**Test.** `directory_that_knows_only_removed_machines_stops_the_cluster` in `tests/cluster/directories.rs`.
