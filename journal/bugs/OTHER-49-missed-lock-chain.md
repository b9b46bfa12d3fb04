# OTHER-49: a fault that waits for a lock chain often missed it

**Found by** the tests of the scheduler.

**Symptom.** A campaign with `wait_for.lock_chain_depth` and a flush stall was `inconclusive` in 10 of 48 seeds, against
5 before the fix of HANG-58.

**Cause.** Since that fix no transaction starts with a shard whose flushes have stalled for 0.5 to 1 s, so the rest of
the fault's wait could form no chain.

**Fix.** After each second without a chain, the scheduler lets the flushes complete for 50 ms and stalls them again. All
48 seeds then passed.

**Test.** `fault_waits_for_its_state_and_counts_at_the_first_attempt` in `crates/testing/sim/tests/schedule.rs`,
unchanged.

**Cost.** A chain that takes over a second to form behind a stalled shard can no longer be reached, nor can a count of
waiters or prepares that needs so long.
