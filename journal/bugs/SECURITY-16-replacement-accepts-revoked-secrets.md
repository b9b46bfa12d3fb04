# SECURITY-16: a replacement at the same address accepted revoked secrets

**Found by** an independent tester of the operator's tools.

**Symptom.** As in SECURITY-10, through `add-machine` of an address that the cluster already had.

**Cause.** Only a new machine was checked for a stale rotation.

**Fix.** Every opening of a deployment on an agent is now preceded by the check of SECURITY-10.

**Test.** The reproducer `replacement-in-place-revives-revoked-secrets.py`.
