# OTHER-65: `upgrade` failed beside `remove-machine`

**Found by** an independent tester of the operator's tools.

**Symptom.** The command stopped at the removed machine with "the cluster is not running", and left the later ones on
the old executable.

**Cause.** It listed the machines once, and took every error of an agent as final.

**Fix.** After an error it reads the state again, and skips a machine that is removed, or is drained and no longer runs
the cluster.

**Test.** The reproducer `upgrade-fails-beside-removal.py`.
