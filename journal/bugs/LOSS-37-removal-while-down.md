# LOSS-37: `remove-machine` skipped the drain while the cluster was down

**Found by** an independent tester of the operator's tools.

**Symptom.** An outdated directory removed a machine that held the only copy of a shard, and nothing could bring it
back.

**Cause.** While the cluster was down, a change was checked against that directory's state alone, and stored there.

**Fix.** Such changes are refused while the cluster is down. `change-address`, which must work then, first reads the
states that the idle agents have stored. `remove-machine` of a removed machine now moves any members that it still has.

**Test.** The reproducer `remove-machine-while-down-skips-drain.py`.

**Cost.** The cluster must run for `configure` and the changes of machines.
