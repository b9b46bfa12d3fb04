# LOSS-23: a restored shard served unnoticed

**Found.** The design notes. It was then reproduced: a shard that had only saved an extended attribute since the copy served
without it.

**Cause.** Other shards learned a shard's LSNs only from its transactions and id grants.

**Fix.** Each leader also reports its first mutation to the next shard, until that one has stored it. A copy is made while the
shard is stopped, so every later mutation is at or after the first one of some leader.

**Test.** `a_lost_mutation_is_detected_without_any_grant_or_transaction` in crates/service/replica/tests/replica/rollback.rs,
and tests/reproducers/store/restored-shard-serves-unnoticed.py.

**Cost.** One message, and one entry on the next shard, for each term.

**Limit.** No fix is possible if nothing outside the restored disks knows of a later entry: in a cluster of one shard, if all
shards are restored, or if the next shard was unreachable for as long as the leader lasted. The disks and all messages then
equal those of an ordinary restart. Delaying the mutation until its report is stored would close the last case, but one stopped
shard would then stop another after every failover. `accept-rollback`, which the manual demands after every restore, skips the
ids in these cases too.
