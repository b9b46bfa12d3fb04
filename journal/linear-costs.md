# Costs that grew faster than the work

Five workloads took quadratic time or unbounded memory. Times are from single runs on four cores of a busy shared machine, and "before" is `0b00fd29`.

| Workload | Before | After | Change |
|---|---|---|---|
| Server CPU time of a create in a directory with 1,000 extended attributes, relative to none | 4.5 | 0.9 | The overflow record |
| `export` of files with 1,000 attributes, relative to 100 | 58 | 26, and 8 with the offset table | The same |
| Reads of `rm -r` at depth 1,500 | 2,253,001 | 72,157 | Steps share a check of the ancestors |
| Memory of an idle watcher | 1,932 KiB | 3 KiB | A queue that grows, instead of a preallocated channel |
| Growth of a mount with 100 open listings of 200,000 names | 761 MiB | 99 MiB | A common budget, beyond which listings move to files |

## Extended attributes

| Option | Verdict |
|---|---|
| Decode them lazily | Reads already did. Each create still copied its directory's 16 KiB into the log. |
| One record for each attribute, in a table of its own | Rejected on paper. Every file with a layout would cost a second record, a deletion would write thousands of tombstones, and each scan, backup and salvage would have to join two tables. |
| **Small sets inline, and one overflow record beside the inode** | Key ranges, wire types and the checker stay the same, and old disks need no migration. |

The first overflow record was a plain list, so each getxattr still decoded all attributes. An offset table made it a binary search. A setxattr still
rewrites the whole record, which has at most 16 KiB.

## Deep trees

`rm -r` looked up all ancestors after each page, so that it never removes a name that was created in a moved directory. Checking only the nearest ancestors would
break that. Now it reads further while it is deep, and removes after one check, so a step costs at most 16 lookups. The names that it may still remove
after a move are those of one page, of 32 small directories, or a sixteenth of the depth.

## Ten times the usual size

We ran 29 commands and operations at two sizes: depths of 190 and 1,900, 10,000 and 100,000 files, 2,000 and 20,000 links, and 500 and 5,000
directories and watchers. The machine's load changed the time of one commit several times over, so the survey finds only gross cases.
The server's CPU time grew by at most 15 times, except in the removal of links (24) and in four serial loops of commits (22 to 50), which ran as the
load rose. A repetition of one of those loops showed no dependence on the earlier work. The worst absolute cost was `rm -r` of many small directories, with three commits for each
in turn. It now removes 32 at once. The mount was not surveyed.

100 watchers still cut the creates of four cores to a fifth, because the watching processes need 170 µs for each create. The server needs 36 µs, against 9.5 µs without watchers.
Commit a0ae83b2 lowered that to 24 µs by sending a directory's notices at an interval of up to 20 ms, and was reverted. A repeated `watch` must count every change that was saved before it,
and its count lacked the paused ones. The checker reported `skipped-notice` for 200 watchers. Sending them before each such reply would be correct, but was not measured.
