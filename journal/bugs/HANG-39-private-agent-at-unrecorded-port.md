# HANG-39: a killed `cluster up` left its agent at an unrecorded port

**Found by** an independent tester of the operator's tools, as a lead.

**Symptom.** After a crash of a one-machine cluster, a new agent resumed it. If the command ended just then, no later
command could reach that agent.

**Cause.** Only the command recorded the agent's new port.

**Fix.** A private agent records its own address when it resumes.

**Test.** `commands_find_a_private_agent_whose_command_was_killed` in `tests/cluster/restarts.rs`.
