# Rules for protocol steps, snapshots and backups

## Problem

Blind seeded bugs survived when their wrong step loses data only after a rare coincidence, such as a leader that counts the
acknowledgement of a replica that has restarted since. Striped directories and backups added results that span shards without
being transactions, which the re-execution of one position per operation could not check.

## Restarts and frontiers

Appends, vote requests and restart responses now record the receiver's process and the sender's nonce, as 32-bit fingerprints.
Once a message names a new process of a peer, the nonce that the old process got no longer counts. A leader may apply or announce
only what a quorum of its own term has flushed. Before, any one acknowledgement justified an apply.

The first version also discarded the read rounds of such acknowledgements, and gave `unconfirmed-read` in 15 of 100 seeds. The
service counts them, and that is safe: a restart can revoke a flush, but not that the peer was in the term during the round.

Adding the length of a clock jump to a leader's running time gave false evictions in 5 of 40 seeds of
`simulation-replays.toml`. The rule used the clock of the replica that first applied the entry, which after a failover is not
the one that appended it.

## Reads of striped directories

| Option | Result |
|---|---|
| Stop all stripes at their positions, as for a transaction | Not built. Each read would synchronize up to 64 executors, and a slow read could not be deferred |
| Evaluate each stripe as a local read, and merge the parts | Chosen. Staleness, in-doubt conflicts and deferral need no new code |

Equal results do not show that the positions existed at one instant. So each transaction adds shares that sum to zero to the
stripes that it changes, and the sum at a read's positions must be zero. Two reads must be ordered alike on every stripe.

## Backups

| Option | Result |
|---|---|
| Copy the model at each cut, or record each restore as a scan | Not built. Both repeat every changed record for each of 100 backups |
| Keep a sum of record hashes from the first cut on | Chosen. A run without backups hashes nothing, but a mismatch does not name its record |

A transaction that is in doubt at a cut belongs to the backup only if another shard's cut contains its decision. The cut
therefore keeps those effects with the earlier values of their records, and applies them at the end.

## Not covered

Leaked disk extents have no rule, because tombstones and pending compactions leave no tight bound that a history shows. Erasing
a disk that does not open is not audited, only erasing one for space.
