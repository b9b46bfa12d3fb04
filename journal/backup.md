# Backups

## Problem

A backup must be a consistent cut: if it contains Y, it contains every X that was saved before Y was invoked, even if X and
Y have different shards and clients. No clock may affect that. A shard may hold 12 GB, so the copy outlasts failovers.

## The cut

Only the chosen option was built. The others were rejected by argument.

| Option | Result |
|---|---|
| Markers on transaction messages | Keeps transactions whole, but X and Y can be related by a channel that no server sees. |
| No pause at all | Impossible without clocks. If shard A cuts before shard B and both keep working, X can be saved on A and Y invoked on B in between. |
| Read the log ends twice, until they are equal | Safe, but never finishes under load. |
| Log a pause entry, and then a resume entry | Stalls for at least a flush, and a pause that outlives its coordinator needs a timeout, on which safety would then depend. |
| **Read the log ends twice, with a pause in between** | Chosen. The comparison gives safety and the pause gives progress, so a pause may end at any time. It lasts one round trip. |

The second read appends an entry. Its commit proves that the leader still led, so no read round is needed, and it gives every
replica the same position for a snapshot. The mutants `staggered-backup-cut` and `backup-trusts-pause` are the two obvious
simplifications. The checker rejected each in 2 of the first 12 seeds.

With 16 shards on an overloaded machine, the slowest create during a backup took a median of 16 ms, against 14 ms without one.

## The copy

Snapshots are in memory, on all replicas. A stored snapshot would survive the power loss of a whole shard, but needs a new
disk format and can leak space. We accept a new cut in that case.

Transactions in doubt are not drained, which would lengthen the pause by several flushes. The coordinator joins prepares with
decisions and stores the missing effects at the start of each file, so each shard restores by itself in one pass.

For 60 million files on two shards, a development build took 44 s to back up and 40 s to restore, and a release build without
link-time optimization 27 s and 26 s. The follower's profile is flat: the merge loop with the page encoder has 18%, page
faults 12% and `memmove` 7%. The copy passes through the follower's block cache and fills it. We left both, because shards are
copied in parallel and leaders are spared.

## What failed

- **Stale leaders.** The first coordinator remembered each leader while it waited for the others. Under continuous power
  losses one had usually died by then, so each attempt paused all healthy shards for a timeout that kept doubling. A search
  that had to wait now starts again. A cut still needs an instant at which all shards have leaders, so the campaign has one
  power loss each second instead of one directly after another.
- **A dead follower was read first,** and its timeout doubled up to 16 s. A scripted test showed a backup giving up although
  two replicas were healthy. Replicas that have answered now come first, and a silent one gets only a short probe.
- **Added shards were detected after the cut,** from its records. The result was right, but the checker rejected the discarded
  cut. Leaders now name their highest peer when they pause, which also saves the snapshots.
- **A full shard did not fit on a disk of its original size** (seeds 143 and 692), because its log and reserve held records too.
  The default capacity of a restore now follows the size of the files.
- **The simulator ran without end,** because only the command limited the number of lost cuts. That policy is now in the
  coordinator.
