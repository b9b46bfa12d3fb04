# SECURITY-3: `--finish` from an outdated directory revoked the new secrets

**Found by** an independent tester of clusters on several machines.

**Symptom.** The command exited with 0, and the cluster kept the old secrets.

**Cause.** The agents took whichever secrets the command sent as final.

**Fix.** An agent finishes only with the secrets that it uses as its new or only ones. The command checks all agents
before it changes any.

**Test.** The reproducer `finish-from-old-directory-revokes-new-secrets.py`.
