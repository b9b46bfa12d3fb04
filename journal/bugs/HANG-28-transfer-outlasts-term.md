# HANG-28: a follower that never catches up, and other stalls

**Found.** Reviews of the journal, and seed 600010 of `sim --randomize`, in which a follower made no progress for 200 s while its shard served.

**Cause.** That seed has a network with a p99 of 124 ms, on which the shard held 44 terms, and snapshot chunks of 512 bytes in a window of two.
The tree grew to 1 MB. Each leader started its transfer from the first key, and no term lasted long enough. With real limits, the same takes a leader
change in every interval of the length of a transfer. Nothing is lost, and the follower catches up in the first longer term.

**Not fixed.** A successor's snapshot has another position, so it cannot continue the received tables. The follower would have to install a mixture of
positions, replay the log from the oldest, and answer no repair or comparison until it has passed the newest. That was not tried.

**Test.** The expected failure `simulation/follower-never-catches-up.py`.

**Also open.** [Two changes](../shrunk-limits.md) against the stall after late replies failed, and no third was tried. Requests that need internal records
without a good copy wait, like all others, until `discard-damage` gives those up.
