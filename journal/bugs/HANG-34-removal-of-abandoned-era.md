# HANG-34: a returning replica obeyed the removals of its abandoned history

**Found.** An independent tester of the store suspected it from the code, and a test of the consensus crate confirmed it. A
replica that returned after `cluster resume` never followed the new leader.

**Cause.** Its disk had applied the removal of that member, in the history that the resumption abandoned, and it dropped every
message of a removed member.

**Fix.** Once an append, a snapshot or a peer's log proves a later era, the replica ignores its own removals until it has
applied an entry of that era. It also ignores a notice of its own removal from an earlier era.

**Test.** `returning_replica_ignores_the_removals_of_its_abandoned_history` in
crates/service/consensus/tests/replication/resumption.rs.
