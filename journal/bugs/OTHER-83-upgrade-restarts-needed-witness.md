# OTHER-83: `upgrade` restarted the sole witness of a degraded shard

**Found** by an independent tester of the operator's tools.

**Symptom.** With one replica down, `cluster upgrade` restarted the witness that each commit of that shard needed.

**Cause.** It checked and awaited only the shards of a machine's replicas.

**Fix.** It checks the shards of all members of the machine. It and every rolling restart also wait until each restarted witness has opened its disk.

**Cost.** A degraded shard stops an upgrade at an earlier machine. Each witness adds the time of its start.

**Tests.** `operator/upgrade-restarts-witness-of-degraded-shard.py`.
