# HANG-31: one hung filesystem blocked `cluster up` for all machines

**Found by** an independent tester of the operator's tools.

**Symptom.** With one of five filesystems frozen, the command never returned, and ending it stopped the other machines.

**Cause.** Each step waited for every agent, and the blocked one kept sending heartbeats.

**Fix.** A machine that has not completed a step 20 s after the last other one counts as absent.

**Test.** The reproducer `hung-filesystem-blocks-cluster-up.py`.

**Cost.** A machine that is merely that slow needs another `cluster up`.
