# VERDICT-28: an impossible foreign disk ended a run with `error`

- **Found by** an independent tester of the harness. With one replica per machine, `disk = "foreign"` gave exit code 4 in the middle of the run.
- **Cause.** Only the agent, at the fault, noticed that it had no second disk to copy.
- **Fix.** `run` computes the placement first, and exits with 2 if a possible target is alone on its machine.
- **Test.** `foreign_disk_on_a_machine_with_one_replica_is_invalid_input`.
