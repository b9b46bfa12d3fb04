# HANG-3: a large repair filled a half-full disk and never ended

**Found.** An independent tester of the store, by truncating one follower's disk file at 57% use. The shard then refused all growth.

**Cause.** Corrections are new runs. The damaged blocks of overlapping ranges were dropped only at the end of their joint repair, and
no run with a damaged block was compacted, so the disk had to hold the tree twice.

**Fix.** At each of its checkpoints, a repair drops the blocks whose keys it has passed. A block stays while an older one with some of its keys
stays, because that one could become readable again and revive a record. Pruning ([HANG-4](HANG-4-damage-stops-compaction.md))
then frees their tables. The corrections between two checkpoints are at most a quarter of the reserve.

**Tests.** `repair_of_most_tables_fits_on_a_disk_that_cannot_hold_two_copies` in the store, and `store/large-repair-fills-disk.py`.
