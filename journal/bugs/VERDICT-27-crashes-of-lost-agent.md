# VERDICT-27: `replay` failed after a run had lost an agent

- **Found by** an independent tester of the harness. `replay` reported missing records and exited with 1, although the agent was back with them.
- **Cause.** The run wrote `remote.json` only for files that exceed the download limit, and took a silent agent for one without files.
- **Fix.** It also writes that file if the record of a reported crash has not arrived.
- **Test.** `replay_reaches_the_crashes_of_an_agent_that_the_run_lost`.
