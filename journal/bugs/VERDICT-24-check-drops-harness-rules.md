# VERDICT-24: `check` and the run disagreed about what the harness observed

**Found.** An independent tester of the harness, by reading the code.

**Cause.** `check` took only five fixed rules from the report. A backup that could not be restored, the simulator's consensus
audit and its `not-idle` therefore gave `pass`. It also ignored `expect-data-loss`, and so reported violations that the scenario
had excused.

**Fix.** The report names the rules that the harness observed, and the time of `expect-data-loss`. From an older report, `check`
keeps every violation.

**Test.** `violation_that_the_harness_observed_is_kept` and `expected_data_loss_is_no_violation` in tests/check.rs.

**Cost.** report.json has the new fields `harness_rules` and `data_loss_time`; its version stays 2.
