# SECURITY-21: a restored or new cluster accepted revoked secrets

**Found by** an independent tester of the operator's tools, from the code. It was then reproduced.

**Symptom.** All of its machines had been removed from another cluster between the steps of a rotation. The revoked client
token wrote.

**Cause.** A rotation that every agent has counted as the cluster's own.

**Fix.** A cluster that has never started has no rotation, so its creation refuses each agent that has one.

**Test.** The reproducer `restore-revives-revoked-secrets.py`.

**Cost.** A restore or a campaign on the agents of an unfinished rotation needs the remedy that the error names.
