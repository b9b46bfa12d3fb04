# VERDICT-7: a link outage of the load machine gave `violation`

- **Found by** an independent tester of the harness. After an outage of 23 s, the run reported `unexplained-timeout`.
- **Cause.** Only what `/proc` shows could excuse a timeout.
- **Fix.** A clock exchange with an agent involves no server. One that takes over 0.5 s is recorded as a starved period of
  that machine. That missed an outage which spares the controller's connection, so each agent also probes the agents of the
  server machines with TCP handshakes, which their kernels answer.
- **Too wide an excuse.** The first fix let any machine excuse the timeouts of every shard and load process, and compared only the first and
  the last timeout with the periods. The checker now lists the time, the load process and the shard of the timeouts, and each
  needs a period of a machine or link on which it depended. The eviction of a client that such an outage silenced is judged alike.
- **Tests.** `disconnected-load-machine-is-a-violation.py` and `link-outage-between-agents-is-a-violation.py` in
  `tests/reproducers/harness`, `outage_excuses_only_the_timeouts_that_need_its_machine_or_link` and
  `violation_lists_the_process_and_the_shard_of_its_timeouts`.
- **Cost.** During a run with an inventory, an agent has one thread and two handshakes per second for each other server machine.
  `report.json` has `machines`, `starvation[].peer` and `violations[].expiries`.
- **Open.** A probe shows the path between two machines. It cannot tell a firewall rule for a server's port alone from a server
  that does not answer, so that still gives `violation`: `blocked-server-port-is-a-violation.py` is an expected failure.
  [VERDICT-31](VERDICT-31-external-partition-is-a-violation.md) covers external faults.
