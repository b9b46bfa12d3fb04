# VERDICT-50: a short link failure excused a later hang

**Found by** an independent tester of the harness.

**Symptom.** With external faults, a link failed for 3 s, the server then hung for 20 s, and the run gave `pass`.

**Cause.** Everything after the first failure of a link counted as recovery.

**Fix.** From 3 s after a link's last failed probe, the time in which a replica does not answer counts as
unexplained. A shard whose replicas all answer may still take the recovery timeout.

**Test.** `tests/reproducers/harness/short-link-failure-excuses-later-hang.py`.
