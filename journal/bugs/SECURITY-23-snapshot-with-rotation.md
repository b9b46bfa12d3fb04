# SECURITY-23: a machine's snapshot revived revoked secrets

**Found by** an independent tester of the operator's tools.

**Symptom.** A machine was rolled back to a snapshot from between the steps of a rotation. Its servers accepted the revoked token.

**Cause.** Its agent resumed by itself with `rotation.toml`, and only idle agents were compared with the others.

**Fix.** An agent that resumes with a rotation first asks the other server machines. If most of them have only its new secrets, it
finishes the rotation before it starts a server. One such answer would not do, because a replacement can have got only the new secrets.
A machine that they have removed keeps the rotation, and is refused as in SECURITY-10.

If too few answer within 2 s, the agent starts its servers and keeps asking. Once most say that they have finished, it finishes too,
closes its connections and restarts its servers.

**Limit.** Until then it accepts the revoked secrets. The machine holds the same bytes as one that restarts during a real rotation, so
refusing them would reject the clients of every machine that starts alone then.

**Test.** The reproducers `machine-snapshot-revives-revoked-secrets.py` and `isolated-snapshot-revives-revoked-secrets.py`.
`snapshot-revives-secrets-during-outage.py` is an expected failure.
