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

## Rules for restarts, handovers and stalls

A random [sample of mutations](mutation-testing.md) showed that `sim` and the scenarios passed although a replica without data
voted, a membership change was confirmed early, ids were skipped without a reason, or a healthy leader handed over. Some total
stalls used up a check's CPU limit before any timeout. The numbers below are indexes in that sample.

| Addition | Gives `violation` for |
|---|---|
| Audit of processes without data, and three scenarios in `membership/` | 65 and 120; also in 2 and 3 of the default seeds 0 to 15 |
| Audit of the reply to a membership change | 98, in both of the seeds 0 and 1 of `simulation-membership.toml` |
| Audit of the time of each pre-vote | 194 |
| `recovery/grant-without-skip` | 19 |
| `membership/restart-after-change` | 218 |
| `replay/unsent-mutations`, `orphans/removed-directory` | 86, 96 |
| `leadership/one-unreachable-client`, `isolated-losses`, `unavailable-participant` | 28, 171, and 180 with 185 |
| A limit of 10,000 consecutive aborts | 231, in 6 CPU-seconds of seed 12, which had not ended after 25 s. No unmutated run of about 2,300 reached 64 aborts. |

### Decisions

- **The audits are in the simulator.** The history records neither `has_lost_data`, pre-votes nor admin replies. Adding them would
  change a stored format. The cost is that `flushline run` lacks these rules.
- **Handovers have scenarios and no audit.** No message names the reason of a handover, and an audit would have to repeat the latency
  estimates to excuse a slow leader. So generated runs still accept an unjustified handover.
- **The checker bounds skips of ids by size and per term only.** It cannot see whether all peer checks have ended. That rule did not detect 19 in the default
  seeds 0 to 7; the scenario does.

### What failed

- The first pre-vote audit measured the age of a term at the last *answered* append. A later heartbeat needs no answer and can be past
  0.7 s, which gave one false violation in 60 membership seeds. It now uses the last message.
- Mutation 52 looked like a busy loop in many processes, but a limit on the sum of their overdue iterations did not fire in 43 CPU-seconds.
  The time goes to a storm of pings.
- A limit of 10,000 pings per second from one server to another detected 52 in 0.3 CPU-seconds, and one of 100,000 in 15. Neither was kept,
  because the unmutated service reached 2,048 in the default seeds 1000 to 1899, and 8,192 in `sim --randomize --seed 1020`. The latter
  was [a bug](relays.md#searches-that-restarted-each-other). `scenarios/links` detects 52.
