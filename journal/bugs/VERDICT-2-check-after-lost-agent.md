# VERDICT-2: `check` invented a violation after an agent was lost

**Found.** An independent tester of the harness. A load agent died while the check was completing. The run had a gap, but `check`
reported `unexpected-execution`.

**Cause.** The run downloaded the other agents' streams, and its report counted only their records. `check` took them for the
whole history.

**Fix.** Only a report without errors proves that a directory has every stream. Otherwise `check` marks the history incomplete,
and keeps only the violations that no missing record explains. A run with an error is now `inconclusive` in `check` even if it has
violations, as documented; `--history-only` still exits with 1 for those that the history proves.

**Test.** `missing_stream_after_an_error_causes_no_violation` in tests/check.rs, and
tests/reproducers/harness/check-invents-violation-after-lost-agent.py.
