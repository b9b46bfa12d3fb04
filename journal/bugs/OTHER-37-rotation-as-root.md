# OTHER-37: a rotation as root stopped a user's cluster

**Found by** an independent tester of the operator's tools.

**Symptom.** No server could restart.

**Cause.** The new `rotation.toml` belonged to root.

**Fix.** It gets the owner of `peer.token`.

**Test.** The reproducer `root-rotation-prevents-restarts.py`.
