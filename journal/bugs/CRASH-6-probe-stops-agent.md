# CRASH-6: monitoring stopped a one-machine cluster during an upgrade

**Found by** an independent tester of the operator's tools.

**Symptom.** A scrape fell between the agent's `exec` and its new directory lock. The agent exited with "another agent
uses" the directory.

**Cause.** Commands probe for an agent with a shared lock, and the agent tried its exclusive lock once.

**Fix.** The agent gives up only if a shared lock fails too, which proves an exclusive holder.

**Test.** `agent_waits_for_a_command_that_probes_its_directory` in `tests/cluster/rollouts.rs`.
