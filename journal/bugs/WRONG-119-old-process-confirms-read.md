# WRONG-119: the old process of a replaced member confirms a stale read

**Found by** an independent tester of machines and partitions.

**Symptom.** The machines of the leader and of a follower were suspended, the follower was replaced in place, and a client renamed a file. When the two machines continued, still cut off, the old leader
answered a later `stat` with the old name.

**Cause.** A read round needed two replicas, but the restart rule intersects only the quorums that have a third voter. So neither member of that read quorum knew of the new process.

**Fix.** In a shard with witnesses, a round for which a request waits needs a third voter too. Its response names the new process ([LOSS-99](LOSS-99-witness-forgets-process.md)), and the leader
then discards the old process's confirmation. The round goes to both followers, and to a witness only while one of them is late. A witness echoes it without a write.

**Failed first.** With the faster of a witness and the third replica as the third voter, a witness got 2,988 requests a second under load, where fewer than 600 are allowed. And a witness with a
stalled disk kept answering rounds, so the leader took it for working. Such a response no longer counts as a sign of life.

**Not chosen.** If the new process waited for every pair of replicas instead, a shard could not continue with one blank disk and one absent replica. A lease from the third voter would make an
uncached read depend on a clock, which a suspended machine stops.

**Test.** `tests/reproducers/replication/replaced-machine-confirms-stale-read.py`, and the model of LOSS-99.

**Cost.** With witnesses, each read round has one more request and response, and waits for the slower follower, which then gets no deferred batches. Reads, like mutations, wait while a shard has no third voter. Heartbeats and shards
without witnesses are unchanged.

**What remains.** An independent tester of the fix showed that a witness on a blank disk has no record of the new process, and counts at once for the old leader
(`replication/blank-witness-lets-both-sides-commit.py`, `replication/blank-witness-confirms-stale-read.py`). `8d901c25` fails both too. No fix for that has been attempted.
