# LOSS-8: `cluster resume` elected a stale replica

**Found.** An independent tester of the store. With the most advanced replica's restart delayed by 1 s, 2,500 saved files
vanished.

**Cause.** The command restarted a quorum with the override, and assumed that the most advanced member's vote was then needed.
But a forced member joined after 250 ms without its answer, and members that were not forced voted too.

**Fix.** The command sends `ForceStart` to every running member, with one era and the most advanced position. A forced replica
neither campaigns nor votes behind that position. Excluded members count only if a forced replica grants its vote; its rejection
used to suffice. `force-start` uses the same procedure for one member. A learner that is ahead of all other members is promoted
and leads.

Restarting the members in order would only have narrowed the race, and a restart risks the last copy on a disk that does not
open again. So the request acts on the running process.

**Test.** `forced_replicas_wait_for_the_most_advanced_one` in crates/service/consensus/tests/replication/resumption.rs; the
model crates/testing/models/tests/replication/resumption.rs, which refutes the rule without either half; and
tests/reproducers/store/resume-elects-stale-replica.py, whose pause now also follows a forced start without a restart.

**Cost.** A new admin request, and two fields in a replica's status. If the most advanced replica fails during the command, the
shard waits until the command is repeated.
