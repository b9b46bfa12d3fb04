# LOSS-21: damaged log tails lost a saved entry

**Found.** The simulator's first `log-gap` fault, which was then weakened; later a review of the journal. A leader and two followers of five
saved a create, the last frames of both followers were zeroed, and the four followers elected a leader without the file. A shard of three did
the same after damage to both acknowledging logs, and so did a sole replica after a power loss.

**Cause.** A replica acknowledged a frame after one flush, and raised its watermark later. Damage in between leaves a disk that equals
one on which the write was torn or never made. Such a disk counted as old, and the restart rule tolerates only one.

**Fix.** The store reports a flush, and its opening, only after a write with FUA has raised the watermark over it. A damaged disk then does not
open, so the shard waits for an intact copy, or stops if there is none. The watermark does not wait for the table writes of a commit. A first
fix did this only in shards of five; the lagging watermark is now gone, and `log-gap` zeroes the last frames of all its targets again.

No design with one durable write per acknowledgement can do this. A marker that the same flush covers may survive a torn frame, so every
power loss under load would make all disks suspect. A second copy of each frame would only need two damaged ranges instead of one.

Three mechanisms follow the new write pattern:

- The leader's fallback for deferred appends waits 8 ms instead of 4.
- A scrub skips a superblock that is being written, because under load that sector is never idle.
- A server on a simulated drive completes a FUA write like a flush, without the host. Otherwise each watermark sent all writes through the socket.

**Cost.** Each commit waits for two durable writes in turn instead of one, and a replica issues twice as many. A sole replica whose last frame
is damaged exits instead of serving without it.

**Tests.** `loss_of_any_reported_frame_is_detected_with_a_durable_watermark` in the store, `store/damaged-log-tails-lose-saved-entry.py` and
`store/damaged-log-tails-of-three-lose-saved-entry.py`.
