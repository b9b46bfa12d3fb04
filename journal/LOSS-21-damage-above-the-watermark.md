# LOSS-21: two damaged log tails in a shard of five lost a saved entry

**Found.** The simulator's first `log-gap` fault, which was then weakened; later a review of the journal. A leader and two followers
saved a create, the last frames of both followers were zeroed, and the four followers elected a leader without the file.

**Cause.** A replica acknowledged a frame after one flush, and raised its watermark later. Damage in between leaves a disk that equals
one on which the write was torn or never made. Both disks thus counted as old, and the restart rule tolerates one.

**Fix.** In a shard of more than three replicas, the store reports a flush, and its opening, only after a write with FUA has raised the watermark
over it. The damaged followers now count as members without data, and the shard waits for the intact copy. Such a watermark does not wait
for the table writes of a commit. The leader's fallback for deferred appends allows for the second write.

No design with one durable write per acknowledgement can do this. A marker that the same flush covers may survive a torn frame, so every
power loss under load would make all disks suspect, and four of five could not continue.

**Not fixable.** If every copy of an entry is damaged, as on a sole replica or on both acknowledging replicas of three, the entry is gone in any
design. The second write would only make such a shard stop instead of continuing without the entry. These shards do not pay for it, so
that loss stays silent if it is confined to the frames above the watermark.

**Cost.** Each commit of a shard of five waits for two durable writes in turn instead of one. Shards of one and three are unchanged.

**Tests.** `loss_of_any_reported_frame_is_detected_with_a_durable_watermark` in the store, and `store/damaged-log-tails-lose-saved-entry.py`.
