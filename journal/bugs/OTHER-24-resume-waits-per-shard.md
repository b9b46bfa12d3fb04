# OTHER-24: `cluster resume` waited for a silent member once per shard

**Found.** An independent tester of the store. With six stopped shards and one silent member in each, the first shard served after 31 s. No release has it.

**Cause.** Each status query waits 2 s for a silent member. The command reopened the disks, forced the members and waited for the leader of
one shard after another, with a query in each step.

**Fix.** Each of these steps runs for up to 64 shards in parallel. All shards are still forced before the command waits for a leader.
The final check that every shard serves is still sequential, which delays only the command's exit.

**Test.** `store/resume-waits-for-silent-member-per-shard.py`.
