# LOSS-73: `evict` and `fence` gave a lock away while its holder still wrote

**Found** by three independent testers: of the mount, of clients' histories, and of a design review's suspicions.

**Symptom.** A holder that was cut off from the servers, or paused, overwrote the synced data of the next holder for up to 50 s after `cluster evict` or
`cluster fence` had returned.

**Cause.** The shard reclaimed the lock at once. The mount learned that only from a reply, and otherwise trusted its last confirmation for 50 s.

**Fix.** A mount trusts a confirmation for 10 s, and then waits for the next one. If the cluster has a data directory, a shard keeps the locks of an evicted client for
12 s, unless that client has been silent for so long. The leader counts its cleanups for that, so a jump of its clock shortens nothing, and a new leader starts again.
Both commands wait for 13 s, so the locks are free when they return.

The delay does not depend on the file's layout, because a lock file protects other files. It is in the shard and not in the command, because a waiter gets the
lock without any command.

**Cost.** A holder's reads and writes stall after 8 to 10 s of an outage of the file's shard, and fail after `--timeout`; before, they went on for 50 s. With a data
directory, `evict` and `fence` take 13 s. A mount of an earlier release still trusts its lock for 50 s.

**Tests.** In tests/reproducers: suspected/fenced-isolated-lock-holder-keeps-writing.py, history/evicted-unreachable-lock-holder-keeps-writing.py and
data/evicted-paused-holder-overwrites-next-holder.py. `evicted_client_keeps_its_lock_for_the_revocation_delay_of_one_leader` in the replica's tests.
