# SECURITY-10: a machine that was added again accepted revoked secrets

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** A machine was removed between the steps of a rotation, and added after `--finish`. Its servers accepted the
revoked client token.

**Cause.** Its agent kept `rotation.toml`, and `add-machine` asked only the present machines about a rotation.

**Fix.** An agent with a rotation under way refuses to be added, or to replace a machine by `change-address`.
The error names the remedy. Otherwise it reloads its
secrets, in case the file was deleted after its start.

Such a machine could also take the address or host name of a lost one. `cluster up` therefore leaves out each rotating
agent, unless all rotate or one that runs the cluster or has its disks does.

**Test.** The reproducers `readded-machine-revives-revoked-secrets.py` and `replacement-machine-revives-revoked-secrets.py`.
