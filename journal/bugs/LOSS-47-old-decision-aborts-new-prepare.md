# LOSS-47: a decision of an abandoned history aborted a new prepare

**Found by** an independent tester of the core.

**Symptom.** After `accept-rollback` while one shard was down, a new confirmed rename between two other shards kept its
source name.

**Cause.** A transaction id is a shard and an LSN, and the acceptance can skip only the LSNs that the running shards
know. The returning shard sent an unretired decision with a reused id, and a decision that lacks the receiver's prepare
means an abort.

**Fix.** Only the deciding shard of a prepare can resolve it. That shard decides each id once, so its decision for the
old transaction is a valid abort of the new one. A parallel route also merged the votes of two
transactions with one id; it now keeps those of the later term.

**Test.** `tests/reproducers/backup/old-decision-aborts-new-prepare.py`, and for the merge
`crates/service/replica/tests/replica/votes.rs`, which fails without the fix in either order of the votes.
