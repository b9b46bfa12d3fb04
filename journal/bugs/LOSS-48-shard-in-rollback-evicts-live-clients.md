# LOSS-48: a shard that awaited `accept-rollback` evicted its live clients

**Found by** an independent tester of the core.

**Symptom.** If the operator needed over 60 s, every client with a handle on that shard was evicted, and its open
unlinked files were reclaimed.

**Cause.** The shard refused keepalives before it recorded their clients as active, and kept reclaiming.

**Fix.** The refusal counts as activity of the sender and of the clients for which it speaks. A leader on possible
copies, which clients do not find (HANG-82), neither evicts nor releases.

**Test.** `a_shard_that_awaits_the_acceptance_of_its_rollback_evicts_no_live_client` in
`crates/service/replica/tests/replica/rollback.rs`.
