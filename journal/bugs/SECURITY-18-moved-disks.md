# SECURITY-18: a machine with a stale rotation was accepted with another's disks

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** The revoked token wrote again.

**Cause.** The rotation of an agent that has a member's disks counted as the cluster's.

**Fix.** An idle agent is left out if at least half of those that answer have finished its rotation.

**Test.** The reproducer `moved-disks-revive-revoked-secrets.py`.

**Cost.** If a `--finish` is interrupted after half of the machines and the cluster is then stopped, the others need the
remedy that the warning names.
