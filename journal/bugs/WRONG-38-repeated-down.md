# WRONG-38: a repeated `cluster down` left `resume.toml`

**Found by** an independent tester of the operator's tools.

**Symptom.** The first command failed on a read-only filesystem. The second exited with 0, and the cluster served again
when the agents restarted.

**Cause.** An idle agent ignored the request.

**Fix.** It removes the file then too.

**Test.** The reproducer `repeated-down-keeps-resume-file.py`.
