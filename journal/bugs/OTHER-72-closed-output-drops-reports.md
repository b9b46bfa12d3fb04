# OTHER-72: a closed standard output dropped two reports

**Found by** an independent tester of the harness.

**Symptom.** `flushline run | head -n 1` wrote neither `report.html` nor `junit.xml`, and exited with 4 after a `pass`.

**Cause.** Sixteen commands wrote their results to the stream itself, and returned its first error. `sim`, `scenario`, `bundle`,
`bench` and `examples` also stopped before their remaining work, and the others lost their verdict.

**Fix.** They write to `ResultOutput`, which never fails. A closed pipe is no error. Any other error is reported at the end, and
replaces only the exit code 0. `export`, `history`, `minimize` and the streams of `fs` still stop with 4, because their output is their work.

**Test.** `closed_pipe_changes_no_verdict_and_drops_no_report` in `tests/unwritable_output.rs`.
