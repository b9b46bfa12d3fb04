# VERDICT-66: `crash-test` ignored an acknowledgement without a final newline

**Found by** an independent tester of the manual.

**Symptom.** An unsafe workload that ended with `printf done` passed. So did one that acknowledged on standard error, or in colour (part of VERDICT-76).

**Cause.** Only complete lines counted, the terminal made programs print control sequences, and a recording without any acknowledgement could pass.

**Fix.** The last line counts from its last byte on, and control sequences are removed. If the check opens `FLUSHLINE_ACKNOWLEDGED` but the workload has
printed nothing, the test is `inconclusive`. If the check never opens that file although it has lines, the test warns.

**Test.** `manual/unterminated-acknowledgement-passes-crash-test.py` and `acknowledgement_counts_with_colours_and_is_missed_on_standard_error`.

**Found in the fix,** by an independent tester: `tput sgr0` prints a sequence of another form, and `test -s` opens no file:
`harness/tput-colour-hides-acknowledgement.py` and `harness/size-test-hides-missing-acknowledgement.py`.
