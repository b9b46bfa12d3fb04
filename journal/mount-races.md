# POSIX results across two mounts

The second node ids and the reading of stacks were later replaced, as [mount-kernel-state.md](mount-kernel-state.md) describes.

## Problem

An audit found six differences from a local filesystem, with no fault injected. The kernel turns one system call into
several FUSE requests and decides some results between them, while another client can act in each gap. Figures are from
Linux 7.3 on a shared 32-core machine at a load average of 15 to 45. Options without figures were rejected on paper.

## Two renames both succeed

The kernel looks up the source and then the target. If another mount renamed in between, both are one inode, and the
kernel returns 0 without a rename request.

| Option | Result |
|---|---|
| A node id per name | It leaves the false `EEXIST` of `RENAME_NOREPLACE`, splits a renamed FIFO into two pipes, and strands a working directory. |
| `ESTALE` for the target's lookup | The kernel retries once, so a second race reaches the caller. |
| Hide the target if the source has changed (chosen) | The service decides. 0 of 500 races gave two successes. A rename onto an existing name costs one more lookup. |

## One create makes two files

Create and open were two operations. If the file was unlinked between them, the mount answered `ESTALE` and the kernel
created it again. A create-and-open operation would also save a flush, but needs a new stored variant, lease handling and
checker rules. Files hold no data and nobody else can reach a deleted one, so the mount keeps it locally instead. 300 of
300 races then made one file. The same fallback ends the `ESTALE` of an open that loses its race twice. The first loss
still gives `ESTALE`, because the replacement has extended attributes and the deleted file has lost its own.

The first test of this passed on the release too: an unlink through a mount needs a lookup and always came after the
open. It now unlinks through `fs batch`, and fails on the release.

## Moved directories

The pair test found a seventh fault in the release: `lstat` of a directory that the other mount had moved gave `ESTALE`.
The kernel moves the dentry during the lookup, but only tries the locks that it needs. A directory under a new parent now
gets a second node id.

`..` is resolved without a request, whatever the node ids are. The permission check before it is a request, though. The
mount compares parents there, and has a child process look up the new path. A fixed timeout of 2 s for that process was
wrong: a racing rename held the lock that it needed, and stalled for 2 s at each check. The mount now gives up once the
process has waited 50 ms for a lock.

Two results stay with the kernel. With the working directory `o/d` moved to `n/d` by another mount, `getcwd` gave `o/d`,
then `ENOENT` after a lookup of `o/d`, and `n/d` after `stat ..`. The release also corrected it at a lookup of `n/d`; the
second node id gives that up. And two mounts both got an exclusive `flock` on a directory, although the mount refuses
every lock request that it receives.

## Directory offsets

Counting entries skips some after removals. A hash of the name cannot be resumed once that name is gone, because the
service lists in name order. An offset is therefore a position in a log of the returned names, at the name's length plus
2 bytes per entry.

## Signals and locks

Answering every interrupt with `EINTR` would fail calls under any timer signal, and report failure for mutations that
still execute. Only fatal signals abort a request. File locks fail with `ENOLCK`; locks in the service were not attempted.

## Path walks past in-doubt directories

Without `default_permissions` a walk would send no getattr, but nothing would check the opening of a FIFO. With it, the
getattr of a walk is identical to that of `stat`, which must wait. The caller's kernel stack shows the difference, and
reading it from a Python loop took 24 to 28 µs. It is not a stable interface, so an unknown stack takes the waiting path.
A known component now costs two requests in one round trip, instead of three round trips.

Three alternating runs on 4 shards of 3 replicas. The release is an optimized build, and the others are development
builds. The last row also has four FUSE threads instead of one, which was not measured by itself.

| | `stat` at depth 12, ms | Creates/s, 64 threads in 64 directories |
|---|---|---|
| Release | 7.1, 8.2, 14.8 | 2,918, 3,669, 4,390 |
| With the fixes above | 8.2, 13.9, 14.7 | 2,028, 3,356, 3,951 |
| With the new walk too | 6.7, 6.7, 8.6 | 2,744, 3,430, 5,238 |

## Result

All 435 pairs of 29 calls, raced 20 times each, gave outcomes that ext4 allows.
