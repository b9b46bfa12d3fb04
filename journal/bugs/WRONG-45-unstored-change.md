# WRONG-45: a change succeeded although nothing had stored it

**Found by** an independent tester of the operator's tools, from the code.

**Symptom.** `configure` exited with 0, and the setting was lost at the next start.

**Cause.** An agent keeps a state that it cannot store in memory, so that a full filesystem stops no rebuild.

**Fix.** The agent says so. If none has stored the change, the cluster directory must, or the command fails.

**Test.** `change_that_nothing_can_store_fails` in `tests/cluster/directories.rs`.
