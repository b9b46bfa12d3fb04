# Import and export

## Problem

The target was 500,000 entries/s with all attributes, resumable after any interruption. One shard makes 122,000 creates/s. A file
would also need a setattr, and each directory one more after its last entry, so three shards would reach about 180,000 entries/s
(estimated, not built). An interruption would also leave inodes with the wrong owner.

## Options

| Option | Result |
|---|---|
| Existing operations | Too slow and not atomic, as above. |
| Bulk-loading tables | Not built. It bypasses the log, locks, notices and the checker, so it cannot run beside other clients. |
| One operation that adds a batch | Chosen. A directory on another shard uses the ordinary transaction, one for 64 directories. |

Three properties of that operation keep the importer simple. It skips existing names and reports them, so resuming is repeating.
It keeps the parent's mtime, so there is no second pass over directories. It requires ownership of the parent instead of write
permission, so read-only directories need no second pass either.

A batch has 64 entries because a call's lock set is merged in quadratic time; no other size was measured. A limit on the request's
size was not enough: a prepare stores the inodes that the call read, and 64 parents with 16 KiB of extended attributes each exceed
a log entry. The server therefore counts what it reads, and the importer halves a batch after `E2BIG`.

The listing is JSON Lines, like `fs batch`. CSV invites spreadsheets, which round times and sizes.

## Measurements

32 AMD EPYC cores, three replicas on real files, medians of three alternating runs, in entries/s:

| Listing | Shards | af37875, the first version | cbfd96c |
|---|---|---|---|
| 4 million entries, about 1.3% directories | 3 | 574,000 | 590,000 |
| | 8 | 789,000 | 736,000 |
| 2 million entries, 11% directories | 3 | 566,000 | 491,000 |
| | 8 | 658,000 | 593,000 |
| Export of the latter | 8 | 28,000 (stopped after 25 s) | 231,000 |

- The first export read ahead only among siblings, so a tree of small directories cost three round trips for each. Now the reader
  always requests the 256 known pages that come first in the listing.
- The only change to the import between the two commits assigns a batch's ids in linear time, which had been 4% of the client's
  samples. It shows no gain. The later commit is 10 to 13% slower with many directories, and misses the target there on three
  shards. The range includes other changes to the service, and the cause has not been isolated.
- Prefetching a batch's 128 keys on the leader did not help: 6.9 to 7.3 s of CPU per leader against 6.0 to 6.7 s, in one run each of a
  debug build on a busy machine. It was dropped.
- The leader's profile is flat, and lookups that prove names and ids absent lead it. Skipping those for ids above the highest stored one
  is the next thing to try.
- A size query with `llistxattr` returned 0 through the system call wrapper, so a tree's extended attributes were silently dropped. The
  tree test found it; the reader now passes a buffer of the largest size.

## A tree that changes while it is read

The first reader listed each directory by path, possibly hours after it had examined it. If a symlink had replaced the
directory by then, the import copied the names of its target under the first directory's owner and mode. Comparing inode
numbers would refuse automount points, and `openat2` does not cover the extended attributes of the entries. The reader therefore
keeps each directory open, checks its path once, and examines its entries through `/proc/self/fd`. For 50,906 cached local
entries, three alternating runs of a development build on a loaded machine took 0.91, 0.91 and 1.05 s, against 0.60, 0.66 and
0.88 s before. Listings are not affected.
