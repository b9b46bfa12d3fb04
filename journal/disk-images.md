# Disk images and crash records

The nightly has about 700 disk crashes, and a disk can hold 20 GB. The simulator creates thousands of disks,
and `explore` one image for each state. So nothing may cost time in proportion to the capacity. The
alternatives below were rejected by estimate, not built.

| Question | Rejected | Chosen |
|---|---|---|
| Deltas | A map entry for each sector: about 10% overhead, and a reference count update for each sector | 64 KiB copy-on-write chunks with a sector bitmap. A write never reads the base, so it cannot fail. |
| Memory in a long run | Folding deltas into the base, which replicas and earlier records share | The oldest chunks move to an unlinked file, whose slots are reused. |
| Digest | A hash chain over the writes, which does not describe the bytes; a Merkle tree, which needs an index of the base | A sum of chunk hashes. It depends on the bytes alone, so an exported image has the same digest. It does not resist forgery. |
| Record | All deltas since the base, which is quadratic over a run; the whole write trace, which repeats the log's last sector for each frame | The sectors that differ from the disk's previous crash, compressed with Zstandard level 1. |

The costs: opening a base reads its allocated extents once, and a damaged record makes the later records of
its disk unusable.

The records of the first complete nightly (9.3 million operations) took about 1.0 GB. `replay` rebuilt the
144 crashes (129 MB) of a shorter run in 0.5 s on 6 threads.
