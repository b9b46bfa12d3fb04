# LOSS-90: an intact witness that starts late, or has moved, does not reveal a rollback

**Found by** two independent testers, of replication and of suspicions from the journal.

**Symptom.** All replicas were rolled back or replaced by copies, and a witness that knew the lost entries started two seconds later or had moved since. The shard
served without the saved files, and never reported that.

**Cause.** The comparison used the leader's present log, term and era, and came too late in four ways. The leader's first request overwrote the witness's frontier. A shard on copies
began its era without the witness. The log dropped the LSN. And only the witnesses that the restored log named were asked.

**Fix.** The first leader after a restart of the whole shard stores its log's end for each witness that has not answered, in the entry that has its checks of the other shards. No leader sends
a witness its frontier while that record names it, so the two can be compared at any later time. A witness that only the cluster map has must know no frontier of this era at all. A shard
on copies begins its era only after these checks. A check outlasts the replacement of its witness: when that machine returns, its agent reports the frontier on the disk, and deletes the file only after the check has passed.

**Failed first.** The agents kept an unchecked witness beside its successor. A shard that had lost that machine for good then never became healthy, which the campaign `site-outage` showed.

If all witnesses answer in time, which is the usual case, nothing is stored.

**What remains.** If the start records were rolled back too and no witness runs, the shard serves its older state until one answers. Its files and messages are then those of a power loss after which only the
witnesses stay down, and such a shard must serve. That is LOSS-23.

**Test.** In `tests/reproducers/replication`: `late-witness-overwrites-evidence-of-rollback.py`, `late-witness-is-ignored-after-start-on-copies.py` and
`moved-witness-misses-restored-replicas.py`. `suspected/late-witnesses-miss-rollback.py` requires the report after 150 MB of entries and after the witnesses have successors. As found, it also forbade
serving before the witnesses start, which `scenarios/witnesses/site-outage.scenario` requires in the same state.

**Cost.** A shard on copied or moved files waits for all its witnesses, or for `accept-rollback`.
