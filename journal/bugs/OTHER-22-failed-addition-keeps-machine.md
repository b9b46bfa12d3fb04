# OTHER-22: a failed `add-machine` left the machine in the cluster

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** The new agent's filesystem was full. The command failed, and so did `add-shards` and `rotate-secrets` afterwards.

**Cause.** The machine is committed before its agent opens the deployment, and nothing reverted that after a failure.

**Fix.** The command marks the machine as removed. If that fails too, or the machine has a replica by then, the error says so.

**Test.** The reproducer `failed-add-machine-stays-in-cluster.py`.

**Cost.** Each such failure leaves the record of a removed machine in the cluster state.
