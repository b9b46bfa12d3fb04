# OTHER-56: `cluster resume` failed on a rollback that it had accepted

**Found.** A stress run of the reproducers: the test of LOSS-43 failed in one of eight runs on a busy machine.

**Symptom.** The command printed the new leader, and then failed with the advice to run `accept-rollback`.

**Cause.** A resumed shard may serve before a peer has answered. A late answer reveals the rollback, which the leader accepts
by itself a moment later. The command's final wait for all shards failed on any rollback that it saw in between.

**Fix.** That wait accepts the rollback of a shard that the command has just resumed, as the first wait does. Any other shard still fails it.

**Test.** tests/reproducers/store/resume-fails-on-late-rollback.py, which failed in 6 of 6 runs without the fix.

**Cost.** None.
