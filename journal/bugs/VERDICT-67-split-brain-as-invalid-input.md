# VERDICT-67: `failover-test` took a split brain for invalid input

**Found by** an independent tester of the harness.

**Symptom.** If both nodes stayed leaders after a failover, the command exited with 2 and wrote no report. Two leaders of three nodes, or a split
brain after the last fault, went unnoticed.

**Cause.** The leaders were probed only to select targets, and any unusable answer was blamed on the test file.

**Fix.** They are probed before the first fault and after each. Only the first probe can blame the file. A later one that finds no leader, or too many, for
`recovery_timeout_s` makes the test `inconclusive`. It is no `violation`, because the test does not know what the command means to the service.

**Test.** `harness/split-brain-is-invalid-input.py` and `second_leader_of_three_nodes_is_reported`.
