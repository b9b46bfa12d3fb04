# What the checker no longer trusts

## Problem

Blindly seeded bugs passed where the code under test reported on itself, or where a mistake became a wrong result only in a
rare schedule.

## Decisions

Only the chosen side of each was built.

| Question | Rejected | Chosen |
|---|---|---|
| Who records a client's calls | A hook inside the core, which a bug could precede | A wrapper around its public API. The core adds only positions, assigned ids and its own requests |
| How to find a hidden watch gap | Notice numbers alone, which say nothing across subscriptions | Numbers within a subscription, and the model's changes across subscriptions and renewals |
| How to verify unlocked values in `Fetched` and `Begin` | Search old versions for the value, which fails when a value returns | The message names a position, and is checked like a read |
| How to verify a freeze | Record the request in the server, which is the code under test | Compare the server's records with the harness's actions |
| How to find a stale read or a wrong vote | Wait for the partition or crash that makes it visible | Record the inputs, and audit every reply and vote when it is sent |

Of seeds 0 to 11, `sync-downgraded` was detected in 11, `fsync-hides-loss` in 6 and `hidden-watch-gap` in 11.

## False verdicts of the new rules

| Symptom | Wrong assumption | Fix |
|---|---|---|
| `leaked-record` in 31 scenario rows | Every executed mutation applies its client's acknowledgement. A transaction that a later leader resolved left one more record | The bound doubles after a leader change |
| `unjustified-loss`, seed 57 | Id grants are outside a client's order. An application may request one itself | They are ordered like any mutation |
| `wrong-membership` after a format for space | A configuration of the term that a process led is its own new entry | Only a position above all that it has adopted is new |
| `wrong-election`, 1 of 5,000 random configurations | Restart answers stop counting once a process joins. An erased peer answers again, lower | A later answer lowers the required position |
| `unexplained-timeout` with a network p99 of 100 ms | Without a fault, a shard keeps its leader | On such hardware, a spurious election makes a timeout a gap |

## Not closed

- A release watermark that is not stored shows only if a copy of a request arrives more than 120 s late, which no campaign causes.
- A relay that never forwards the close of a connection looks like one whose close was lost, which is allowed for 120 s.
- A leak of disk space passes while the disk is large enough.
