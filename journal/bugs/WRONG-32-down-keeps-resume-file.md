# WRONG-32: `cluster down` succeeded although an agent kept `resume.toml`

**Found by** an independent tester of the operator's tools, as a lead.

**Symptom.** With a failed filesystem, the command exited with 0, and that agent would have resumed its servers at its
next start.

**Cause.** The agent only logged the error.

**Fix.** The agent returns it, after it has ended its processes.

**Test.** `down_fails_if_an_agent_would_resume_the_cluster` in `tests/cluster/restarts.rs`.
