# VERDICT-4: `wait-while` never waited on processes

**Found.** An independent tester of the harness. A scenario that required a frozen shard to thaw passed without a thaw.

**Cause.** The line cleared the cached statuses, and took a missing status for the default one, which meets no condition.
`accept-rollback` likewise took missing statuses for replicas in the new era.

**Fix.** Each probe asks the replicas. The interpreter knows which processes it has ended or paused; any other replica that does
not answer has an unknown state, which satisfies neither `wait` nor `wait-while`.

**Test.** tests/reproducers/harness/wait-while-never-waits-on-processes.py.
