# LOSS-32: `cluster resume` forced a shard that lacked a leader only for a moment

**Found.** A lead of an independent tester who read the fixes of the resumption. It was then reproduced: the only replica with a saved
file was restarting, and the command resumed the shard from an excluded one.

**Cause.** One status without a leader made a shard count as stopped. The command acts on all shards, so an operator who resumed one
also forced any other that was in an election, and accepted its rollback.

**Fix.** A shard is forced only if every status for 3 s shows it stopped.

**Test.** tests/reproducers/store/resume-forces-shard-in-election.py.

**Cost.** A resumption takes at least 3 s.
