# VERDICT-43: the restart of a machine without replicas was an error

**Found by** an independent tester of the harness.

**Symptom.** With external faults and more server machines than replicas, the restart of an unused one ended a healthy
run with `error` after 90 s (H32).

**Cause.** Only the agents with replicas were told to outlive their connection and to resume the run, but the controller
waits for every agent that may restart.

**Fix.** Every agent that may restart is detached.

**Test.** `tests/reproducers/harness/restarted-spare-machine-is-an-error.py`.
