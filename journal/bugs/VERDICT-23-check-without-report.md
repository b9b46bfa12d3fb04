# VERDICT-23: `check` passed a run that was killed before its report

**Found.** A review of the code, confirmed by killing a run with 20 of 1,000 required failovers after its history was finished.

**Cause.** Without report.json, `check` assumed that no requirement was missed and no error had occurred.

**Fix.** A missing report is a gap. The history counts as incomplete too, because the streams of agents may not have been
downloaded.

**Test.** `run_without_a_report_is_inconclusive` in tests/check.rs, and tests/reproducers/leads/check-passes-killed-run.py.
