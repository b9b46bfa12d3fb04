# VERDICT-5: `s0.leader` selected the deposed leader on processes

**Found.** An independent tester of the harness. After a partition and a mutation that the successor had saved, `s0.leader: kill`
killed the old leader.

**Cause.** Roles were resolved from cached statuses, which were up to 20 ms old, or missing.

**Fix.** Roles, the ranking of followers, `lead` and the operator's requests use statuses that are requested during the line, and
wait until every running replica of the shard has answered.

**Test.** tests/reproducers/harness/leader-selector-hits-deposed-leader.py.
