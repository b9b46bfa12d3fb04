# HANG-2: a nearly full shard with large records stopped for good

**Found.** Simulator sweeps (seeds 4001485, 8105696, 8110875 and 8112765), and the profile "large prepares on full disks" at 4 MiB. It had been
documented as a limit; a review of the tests listed it as a bug.

**Cause.** A compaction needed one contiguous range for a table with a 16 KiB record, and all free ranges were smaller. Partly merged
tables of its inputs could also use up its half of the reserve. In both cases it freed nothing before it had written that table.

**Fix.** A table that fits in no free range occupies several, so only the number of free bytes matters, and best fit is no longer needed. Checkpoints leave a sixteenth of the
reserve free. A compaction that would enter it first has the tree pruned in place ([HANG-4](HANG-4-damage-stops-compaction.md)),
which also drops the merged parts of its inputs. If it still does not fit, a checkpoint may bring further removals.

Moving tables to join free ranges was rejected: if all tables are larger than all free ranges, none can move.

**Cost.** Disk format 5, whose manifest lists the fragments. Disks of earlier versions open unchanged; an earlier release refuses a disk that this one has opened.

**Tests.** `full_disk_with_large_records_keeps_accepting_overwrites_and_removals` in the store, and
`simulation/full-shard-with-large-records-stops.py`. The profile and its disk sizes are unchanged.
