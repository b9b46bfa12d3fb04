# SECURITY-24: a machine's snapshot revived revoked secrets during the next rotation

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** The revoked token wrote again, although all other machines answered.

**Cause.** The fix of SECURITY-23 counted only peers that have nothing but the new secrets.

**Fix.** A peer whose own rotation replaces those secrets counts too. The tester's second input, an outage of one of
three machines, is the open remainder of SECURITY-23.

**Test.** The reproducer `snapshot-revives-secrets-during-next-rotation.py`.
