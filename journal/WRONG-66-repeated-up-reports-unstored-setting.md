# WRONG-66: a repeated `cluster up` reported a setting that no majority had stored

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** On full filesystems, the repetition of a failed `cluster up --rebuild-delay` exited with 0, and a restart
lost the value.

**Cause.** The agents had it in memory, so the command saw nothing to change.

**Fix.** With such an option, the command commits the settings whenever all agents answer. With an absent agent it still
commits only a difference, because a start must not need a majority (OTHER-44).

**Test.** The reproducer `repeated-up-reports-unstored-setting.py`.

**Open.** A reviewer reproduced the bug with an absent agent: `repeated-up-without-one-agent-reports-unstored-setting.py` is an expected failure.
