# VERDICT-9: SIGTERM from another program gave `violation`

- **Found by** an independent tester of the harness. `kill PID` of a server gave `server-exit`.
- **Cause.** Only SIGKILL counted as a kill.
- **Fix.** Every signal counts as a kill, except those that a process causes itself: ABRT, SEGV, BUS, ILL, FPE, TRAP and SYS.
  The last three were errors, which an injected disk fault excused, and now are crashes.
- **Tests.** `only_a_servers_own_failures_are_errors_or_panics` and
  `tests/reproducers/harness/terminated-server-is-a-violation.py`.
