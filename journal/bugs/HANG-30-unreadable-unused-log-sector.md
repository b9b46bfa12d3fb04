# HANG-30: an unreadable sector in the unused log stopped a sole replica

**Found.** An independent tester of the store suspected it, and a second tester reproduced it: the replica exited at every start.

**Cause.** Recovery reads up to 1 MiB beyond the end of the log, and took any failed read for corruption.

**Fix.** It bisects a failed read down to sectors. An unreadable sector is corruption only if it can hold a part of the frame at which the chain
ends, because a transient error must not shorten the log. Any other counts as zeros.

**Tests.** `unreadable_sector_is_corruption_only_if_it_can_hold_a_frame` in the store, and
`unreadable-unused-log-sector-stops-sole-replica.py`.
