# WRONG-66: a repeated `cluster up` reported a setting that no majority had stored

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** On full filesystems, the repetition of a failed `cluster up --rebuild-delay` exited with 0, and a restart
lost the value.

**Cause.** The agents had it in memory, so the command saw nothing to change.

**Fix.** With such an option, the command commits the settings if a majority answers and no majority has them in its files.

**Limit.** Without a majority it commits only a difference. The minority cannot tell whether the others have stored its value,
and failing then would make a start need a majority (OTHER-44).

**Test.** The reproducers `repeated-up-reports-unstored-setting.py` and `repeated-up-without-one-agent-reports-unstored-setting.py`.
`repeated-up-without-majority-reports-unstored-setting.py` is an expected failure.
