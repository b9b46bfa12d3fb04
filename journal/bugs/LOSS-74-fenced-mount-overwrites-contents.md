# LOSS-74: a fenced mount without a lock overwrote its successor's contents

**Found** by an independent tester who tried the suspicions of a design review.

**Symptom.** After `cluster fence` had returned, a node with an open file still wrote to it, without a bound on time if it was cut off from the servers.

**Cause.** A write goes straight to the data directory. The mount stopped only once a request had been refused.

**Fix.** The mount of a node asks one shard after another for a confirmation, every 2 s, and uses the data directory only within 10 s of one. Any shard will do,
because `fence` succeeds only once all have the fence. With a data directory it then waits for 13 s.

**Cost.** One read per node every 2 s. The reads and writes of a node stall if it reaches no shard for 10 s. Mounts with the shared token are not affected.

**Test.** tests/reproducers/suspected/fenced-mount-overwrites-file-contents.py.
