# LOSS-39: a process that was once forced accepted every later rollback

**Found.** A lead of an independent tester of transactions, from the code. A test of the replica confirmed it.

**Cause.** A forced leader accepts the rollback that the other shards report, because its operator has accepted that loss. The
permission lasted as long as the process, so it also covered losses that no operator had seen.

**Fix.** It covers only a check that was stored at or before the first entry that the process applied after its forced start.

**Test.** `a_forced_start_accepts_no_later_rollback` in crates/service/replica/tests/replica/rollback.rs.

**Cost.** None.
