# WRONG-66: a repeated `cluster up` reported a setting that no majority had stored

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** On full filesystems, the repetition of a failed `cluster up --rebuild-delay` exited with 0, and a restart
lost the value.

**Cause.** The agents had it in memory, so the command saw nothing to change.

**Fix.** An agent holds only decided values, and a value is decided only once a majority has it on disk ([the register](../machine-register.md)).

**First fix.** The command committed the settings again if a majority answered and lacked them in its files. A minority could not tell
whether the others had stored its value, and failing then would have made a start need a majority (OTHER-44).

**Test.** The reproducers `repeated-up-reports-unstored-setting.py`, `repeated-up-without-one-agent-reports-unstored-setting.py` and
`repeated-up-without-majority-reports-unstored-setting.py`.
