# HANG-25: nothing bounded the use of a full shard's reserve

**Found.** A review of the journal, by argument. It has several parts.

**Reply records.** In the simulator, 30,000 clients sent creates and `setattr` to a full 4 MiB shard. After about 19,000 calls every mutation timed out.
Each client's first mutation got a reply record even if it failed, so the records used up the reserve, and the log filled.

From 70% of the reserve on, a mutation that needs a new reply slot is now refused as overloaded, unless it is a removal or a replay.
That applies only with a session for each 256 bytes of the reserve. Without this condition, six clients timed out on a shard whose files filled
the reserve (seed 114 of `simulation-full-disks.toml`).
The store [keeps a part of the reserve](HANG-2-full-shard-with-large-records.md) for freeing space.

**Cost.** Such a mutation can end in a timeout instead of `ENOSPC`, until removals or the release of silent clients' records have freed space. The simulated
run above therefore still violates liveness with its creates, but the shard no longer stops.

**Test.** `reply_records_of_many_clients_leave_space_for_removals` in the replica crate. The remaining timeouts are the expected failure
`simulation/many-clients-time-out-on-full-shard.py`.

**Removals without an effect.** Failed and cancelled removals of 120,000 new clients took a reply record each, until the shard refused every removal.
Under the condition above they are now refused as overloaded too, so they can time out instead of giving `ENOENT`. The test is
`removals_without_effect_of_many_clients_leave_space_for_removals`.

**Decisions.** A participant reported its oldest prepare to every deciding shard. One prepare in doubt therefore kept all later decisions of
healthy shards, without a bound: 1,000 of 1,000 in the test. It now reports its oldest prepare that the asking shard decides. If that one waits for
a middle participant, it is wounded after 5 s and 1,024 entries, and its call starts again. The test is
`prepare_in_doubt_keeps_no_decisions_of_other_transactions`. The checker's rule `wrong-retirement` now takes the deciding shard
from the decision, and judges only the reports to that shard.

**Rebuilds.** A tester of the fixes read that after one failed transfer, a second one was cancelled after `--rebuild-delay` although it made
progress. The time of an accepted transfer now counts only once it has failed too. The test is
`running_transfer_does_not_count_as_failed_after_an_earlier_failure`.

**Full rings.** Leaders that never commit were thought to fill the rings of three followers of five with overwritten tails. By the code they cannot:
a leader proposes only after it has committed its first entry, which rules out every other long tail, and a follower applies that entry without
a flush, so its checkpoint frees the overwritten frames. This was not run.

**Still open.**

- A reply without a record would end the timeouts, but a late copy of the request could then execute after its caller got `ENOSPC`. A shard-wide
  watermark against such copies would also reject every concurrent removal, each time that it rises.
- A follower that formats for a snapshot and restarts before its end abstains, so the loss of another disk makes a shard of three wait for
  `cluster resume`. The format would have to store the erased position. That was not tried.
