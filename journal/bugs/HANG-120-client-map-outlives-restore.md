# HANG-120: after a restore of the agents' directories, a client never reaches the leader

**Found by** an independent tester of the operator's commands.

**Symptom.** A client had stored the removal of `s0r0`. After the restore of a copy from before that move, `s0r0` led, and every call of the client timed out.

**Cause.** A removal in the map was final, and had no era.

**Fix.** The start on copies begins an era, and `cluster up` publishes it. Its records replace the client's ([LOSS-88](LOSS-88-returning-machines-undo-resume.md)). A server announces all replicas of a shard
whose map has an era. Servers and clients close a connection only if the member's address has changed, so a new era alone interrupts nothing.

**Limit.** The client must reach one server that its own map names, as with any outdated map.

**Test.** `tests/reproducers/operator/client-map-outlives-restored-directories.py`.
