# VERDICT-42: any failed probe excused a hung shard

**Found by** an independent tester of the harness.

**Symptom.** With external faults, a shard hung for 20 s and the run gave `pass`, because the agent of another shard's
machine restarted in the last second.

**Cause.** The fix of VERDICT-21 accepted a failure of any link at any time of an outage as its cause.

**Fix.** A link counts only if it leads to a machine of that shard, from another of its machines or from a load agent,
and only from 1 s before its first failed probe on. A restart of one of the shard's servers still explains its whole
outage, because the time at which the process ended is unknown.

[VERDICT-50](VERDICT-50-link-failure-excuses-later-hang.md) limits the end of that period.

**Test.** `tests/reproducers/harness/unrelated-link-excuses-hung-shard.py`.
