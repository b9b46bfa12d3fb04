# HANG-67: a shard on slow disks never served after a failover

**Found by** an independent tester of the fixes to the store.

**Symptom.** With flushes of 0.75 s, no successor served within 120 s. A regression of the fix of LOSS-21, which doubled
the time to save a vote or an entry. Earlier releases had the same limit at about 1 s.

**Cause.** There were two. The timeout of an election ended before the voter had saved its vote, and the voter then
campaigned itself. And once a save took over 1 s, a new leader appended a probe for a stalled flush during each, while
it waited for its whole log to be applied.

**Fix.** A candidate extends its timeout by twice the time that its own vote took, and a voter does not campaign until
its vote has left. Only a serving leader appends probes. A higher limit on the backoff was rejected, because it would
also delay the recovery from lost messages.

**Test.** The reproducer `slow-disks-never-elect-leader.py`.

**Cost.** An election that fails after a slow vote is repeated later: by up to 0.9 s, or by five times the duration of a
vote if two in a row were slow.
