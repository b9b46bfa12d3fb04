# Imports of live trees and foreign listings

## Problem

One vanished file ended an import, so a tree in use never finished. A truncated export imported with exit code 0, a reused
inode number linked the files of two users, and a listing had to name every parent first. The options were compared on paper.

## Truncated exports

| Option | Result |
|---|---|
| A header and a trailer as comments | `jq` cannot read them. |
| A header and a trailer as records | Scripts that expect `path` in each line break. |
| End every write of `export` inside a record | The format stays, but a cut at a line end goes unnoticed, also through `jq`. |
| A key in the first and in the last record (chosen) | It survives `jq` and sorting, and listings without it import as before. A filter must remove it. A gap in the middle is not detected. |

## Reused inode numbers

Comparing the ctime would separate the names of every file that is written during the import. The birth time does not change,
but two files can share one clock tick. It therefore identifies only files that are older than the import, and the others
are compared by ctime, size, mode and owner. A mistake then separates two names instead of joining two files.

## Order

Sorting every listing would delay the first entry until the end of the input, and need disk space for all of it. Creating
parents on demand would expose their entries under a default mode until the real record arrives. Only the records whose
parent has not appeared are sorted, so an ordered listing still streams.

## Omissions

Omitting a directory for one wrong time would drop its whole subtree, so a directory loses only the attribute. Errors of the
whole source, such as a lost connection, still end the import, because a finished import cannot be resumed.

## Measurement

The source had 200,000 stable files in 200 directories on tmpfs. One thread created, removed, renamed and linked other entries, and
changed their kinds. The cluster had 2 shards of 3 replicas, in a debug build on 24 shared cores. Every import finished at its first
attempt with exit code 5 and all stable files, and `fsck` was clean.

| Seed | Changes per second | Time | Omissions |
|---|---|---|---|
| 1 | 1,000 | 2.4 s | 12 |
| 2 | 1,000 | 3.2 s | 20 |
| 3 | 999 | 3.9 s | 45 |
| 4 | 5,394 | 4.3 s | 114 |

An earlier run of each seed took 3.8 to 4.3 s and ended alike.
