# Detecting gaps in the log

Recovery searched about 512 KiB beyond the last intact frame for proof of a later flush. A gap of 1 MiB therefore counted as
the end of the log, and a sole replica lost 300 of 350 saved files. Only the last option was built.

| Option | Objection |
|---|---|
| Search the whole ring | It reads 64 MiB at each start, and misses damage that includes the last frame. |
| A watermark in the copy of the identity | That sector adjoins the ring, so one gap can destroy both, and its loss is tolerated. |
| A watermark in the superblock | One more sector write. Recovery needs no additional read, and the sector's loss is always detected. |

A watermark after each flush can double the number of writes, so only a sole replica does that. Its CPU cost was not measured.
The field takes the place of zero padding, so format version 4 reads version 3 without a conversion.

Three replicas hide the bug, because they tolerate one old disk. Five tolerate two damaged disks but not two old ones.

The first version of the fault zeroed the last frames of both followers, and lost saved entries in 2 of 100 seeds without the
mutant: a checkpoint and the last watermark coincided, so both disks looked old, and five replicas tolerate only one old disk.
No watermark closes that window, unless every acknowledgement waits for a second flush. The fault now takes the last frames
from one replica only, at five times the load, and exposes the mutant in 33 of seeds 0 to 47.
