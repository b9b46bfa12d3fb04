# A contract for data servers, and a data directory

## The problem

No data server could be attached safely. A create could not store a layout, a late writer's size of 1,000 replaced 2,000, `du` gave 0, and
nothing said which objects to delete. The [changelog](changelog.md) gives the last of these. [File data](../docs/spec/data.md) states the result.

## Telling a late report from a new one

| Option | Result |
|---|---|
| A report names the ctime that its writer saw, and fails after any change | Concurrent writers would refuse each other for ever. |
| The inode stores the ctime of its last truncation | A ctime can move back by over 5 minutes, so a clock would affect safety. |
| Every file counts its truncations | It changes the stored form and the cost of files that have no data. |
| Only a file with a layout or a report counts them (chosen) | The first report of any other file has no effect, and starts the count. |

An open does not return the count, because its result is a stored type and an open under a lease has none. A mount that does not know the count
therefore reports twice. `Attributes` is stored in reply records and cannot grow, so the block count uses `device`, which a regular file does not need.
A `stat` then gets it without another read.

## Truncation

| Order | Result |
|---|---|
| The service first, then the object | In between, a writer learns the new count, measures the old length and restores it. That needs a lock on the object, which a paused mount would keep. |
| The object first, then the service, then a second measurement (chosen) | It needs no lock. But the service must not refuse afterwards, so only the kernel checks the permission, as on a local filesystem. |

A truncation by a client without the directory would leave old bytes that a later extension shows. Such clients refuse it.

## The mount

- Objects are named by inode id, not by their layout. A copied layout then cannot make two files share an object, and an open reads no layout.
- Every reply adds the mount's unreported writes. Reporting before each `fstat`, as NFS does, would cost a flush each time. A reply that was requested before a report
  ended also gets that report's size, or it could hide a completed write.
- The kernel's write-back cache would make it ignore other mounts' sizes. FUSE passthrough would hide writes from the mount, which needs them for the mtime and to refuse
  the holder of a lost lock. Neither was built.
- A file of 256 KiB or more keeps its pages across opens while its ctime is unchanged. A second read is then 1.8 times as fast as the first (below).
- Polling for the next request after a write gained nothing: 138 MiB/s against 140 with 4 KiB.
- The first version filled a short object with zeros up to the size. During another mount's truncation that shows bytes which nobody wrote, so the read now ends there.

## Measurements

A cluster that uses neither this nor [ACLs](acls.md), by `scripts/count-instructions --ops-per-s 50000 --duration-s 2` in three runs:

| Leader instructions per operation | Before `5f8dbe02` | With it |
|---|---|---|
| create | 29,466 to 29,489 | 29,526 to 29,598 |
| The nightly's mix | 16,298 to 16,364 | 16,365 to 16,466 |
| lookup | 14,259 to 14,337 | 14,211 to 14,435 |

`scripts/measure-data` on ext4 and on a mount over it, with four shards of three replicas. This is a single run of the release build of `03f0d85b` on 32 idle cores.

| Work | The bare directory | The mount |
|---|---|---|
| Create a file of 4 KiB | 73 µs | 3,816 µs |
| Overwrite it | 122 µs | 4,244 µs |
| Read it | 18 µs | 483 µs |
| Such creates by 16 Python threads | 4,330/s | 1,777/s |
| Write 1 GiB in calls of 1 MiB | 530 MiB/s | 522 MiB/s |
| Read it | 2,569 MiB/s | 1,087 MiB/s |
| Read it again | 2,579 MiB/s | 1,971 MiB/s |
| Write in calls of 4 KiB | 940 MiB/s | 94 MiB/s |

In three runs of a development build on a busy machine, an empty file's create took 2.3 to 3.1 ms with its layout, and 3.0 to 3.6 ms on a mount without a data directory.

A small file needs two saved mutations in turn, its create and its report. Only a provisional create would
remove one, and the mount has none.

## Checks

| Check | Result |
|---|---|
| `tar x`, `git clone`, `commit` and `fsck` of `crates/` on two mounts, across 20 power losses | Passed, and 5,282 objects were exactly the live files. The losses ended within the first of two rounds. A small tree passed four rounds across 20 more. |
| pjdfstest with a data directory | The 12 cases that write or allocate data pass. |
| `campaigns/simulation-data-and-acls.toml`, seeds 100 to 1,599 | Passed, with 8,358 failovers. Each of the two mutants of reports failed 15 of 15 seeds. |

No test has a data directory on NFS, or cuts the power of the data directory itself. The checker judges the service's operations, not the mount's use of them.
