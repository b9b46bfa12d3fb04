# SECURITY-43: a witness kept the revoked secrets after a rotation

**Found** by an independent tester of the operator's tools.

**Symptom.** `rotate-secrets --finish` exited with 0 although its link to the machine of a witness had failed. That witness still accepted the old admin token.

**Cause.** A rolling restart skipped a witness whose agent did not answer, and assumed that the agents would replace it. The leader still heard it, so nobody did.

**Fix.** A rolling restart returns the witnesses that it has skipped, and each step of a rotation fails if there is one. `rolling-restart` and `grow-disks` still skip it, with a warning, because a lost machine can keep its witness until the rebuild delay has passed.

**Cost.** A rotation must be repeated after such a failure.

**Tests.** `operator/finished-rotation-leaves-witness-with-old-secrets.py`.
