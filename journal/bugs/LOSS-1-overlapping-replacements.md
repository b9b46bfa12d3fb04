# LOSS-1: overlapping `replace-replica` commands erased every disk

**Found by** two independent testers, of the operator's tools and of clusters on several machines.

**Symptom.** Three commands for one shard ran at once while an agent was paused. All three disks ended blank. Without a
pause, two did in about one round of 100.

**Cause.** Only the command checked the peers. The agent erased whenever the request arrived.

**Fix.** The shard's log grants the erasure (`agent/src/service/erasure.rs`). The agent ends the process and then has
the leader commit `MembershipChange::Exclude`, which is refused while another copy is excluded or lags. An excluded
member is included again only after it has acknowledged the last configuration entry, which the ended process cannot
have done. The agent erases only if no process has started since. An agent that is killed in between restarts the server
on whichever disk it has, which ends the grant. An earlier exclusion, before the process ends, keeps concurrent requests
from stopping a quorum. A lock in the command or a second check would only have narrowed the race.

**Test.** `concurrent_erasures_keep_the_shard_and_its_data` and `late_erasure_is_refused_while_another_replica_is_down`
in `tests/cluster/disks.rs`, and `requested_exclusion_blocks_others_until_a_later_process_has_caught_up` in the
consensus tests.

**Cost.** A new admin request. A replacement makes two more membership changes, and its member stays excluded for at
least 0.5 s.
If another voter of three fails in that time, the shard waits for it, even if the disk has not been erased yet.
