# VERDICT-7: a link outage of the load machine gave `violation`

- **Found by** an independent tester of the harness. After an outage of 23 s, the run reported `unexplained-timeout`.
- **Cause.** Only what `/proc` shows could excuse a timeout.
- **Fix.** A clock exchange with an agent involves no server. One that takes over 0.5 s is recorded as a starved period of
  that machine. Since the report keeps one violation per rule, an excuse of the first timeout used to drop all later ones;
  now the last one must be covered too.
- **Tests.** `tests/reproducers/harness/disconnected-load-machine-is-a-violation.py` and
  `starvation_excuses_only_the_timeouts_that_it_overlaps`.
- **Limit.** As with starvation, an outage of any one machine excuses the timeouts that it overlaps on every shard. An outage
  that spares the controller's connection is not seen.
