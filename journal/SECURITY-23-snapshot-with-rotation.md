# SECURITY-23: a machine's snapshot revived revoked secrets

**Found by** an independent tester of the operator's tools.

**Symptom.** A machine was rolled back to a snapshot from between the steps of a rotation. Its servers accepted the revoked token.

**Cause.** Its agent resumed by itself with `rotation.toml`, and only idle agents were compared with the others.

**Fix.** An agent that resumes with a rotation first asks the other server machines. If most of them have only its new secrets, it
finishes the rotation before it starts a server. One such answer would not do, because a replacement can have got only the new secrets.
A machine that they have removed keeps the rotation, and is refused as in SECURITY-10.

**Limit.** If too few answer within 2 s, the agent keeps the rotation. Waiting for them would keep every machine from starting alone
during a rotation.

**Test.** The reproducer `machine-snapshot-revives-revoked-secrets.py`. `isolated-snapshot-revives-revoked-secrets.py` is an expected failure.
