# VERDICT-8: a scenario with stopped servers gave `violation`

- **Found by** an independent tester of the harness. SIGSTOP over a `within 2s` line, or over a whole operation, gave
  `violation` although the report recorded the stop.
- **Cause.** The stop was compared with `recovery_timeout_s` instead of the line's limit, and the result `timeout` counted as
  any wrong result.
- **Fix.** A violation carries the limit that expired, and the time at which it did. Other wrong results are never excused.
- **Tests.** `starvation_excuses_only_the_timeouts_that_it_overlaps` and
  `tests/reproducers/harness/paused-scenario-is-a-violation.py`.
- **Cost.** Violations in `report.json` have the optional fields `timeout` and `last_time`.
