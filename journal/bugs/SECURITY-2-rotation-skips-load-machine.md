# SECURITY-2: a rotation could not finish beside a load machine

**Found by** an independent tester of clusters on several machines.

**Symptom.** With an agent that had only the role `load` and the cluster's secrets, `--finish` failed for good, and the
old token stayed valid.

**Cause.** The secrets went only to server machines, but each step first called every agent.

**Fix.** A rotation covers exactly the agents that have no secrets of their own. The deployment directory of a load
machine still gets only the client's credentials.

**Test.** The reproducer `rotation-cannot-finish-with-load-machine.py`.
