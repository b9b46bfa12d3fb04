# HANG-6: `cluster resume` ignored members that had not restarted

**Found.** Independent testers of the store and of the operator's tools. One replica was partitioned and excluded, and another
failed. Neither `resume` nor `force-start` restarted the shard.

**Cause.** Both commands acted only on the roles `restarting` and `learner`, and the two remaining replicas were candidates.

**Fix.** `resume` forces every running member of a stopped shard, as [LOSS-8](LOSS-8-resume-elects-stale-replica.md) describes,
and `force-start` accepts any of them. `cluster status` points to `resume` whenever most members of a shard without a leader
run.

**Test.** `excluded_member_that_never_restarted_counts_once_it_is_forced` in
crates/service/consensus/tests/replication/resumption.rs, tests/reproducers/store/resume-ignores-running-excluded-member.py and
tests/reproducers/backup/resume-cannot-include-running-replica.py.
