# OTHER-34: `upgrade` restarted a machine beside a failed peer

**Found by** an independent tester of the operator's tools.

**Symptom.** A peer of one shard failed while the command waited for another shard.

**Cause.** Each shard was checked once, in turn.

**Fix.** After all waits and transfers, one round of statuses must show every peer healthy, or the checks start again.
`rolling-restart` and `replace-replica` share that code.

**Test.** The reproducer `upgrade-restarts-beside-failed-peer.py`.

**Cost.** One more round of statuses before each restart.
