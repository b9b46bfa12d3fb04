# Quotas

## The problem

A parallel filesystem limits inodes and bytes for users, groups and project trees. The usage is a sum over all shards, but a create must stay on one shard and
keep its provisional reply. [The specification](../docs/spec/quotas.md) has the promises.

## Dividing a limit among the shards

Only the last design was built. The others were rejected on paper.

| Design | Why not |
|---|---|
| The allowance is an object of the namespace, and a create that exhausts it becomes a transaction | It needs no new message, and is exact. But a transaction locks the counter that every create of that user updates, and each refusal prepares on all shards. |
| Shards report their usage periodically, and refuse by the last sum | The excess is the rate times the period, which is no bound. And `rm` on one shard, then `touch` on another, fails until the next report. |
| The client asks for allowances, like id ranges | The owner of a new inode is not always the caller, and a dead client would hold its allowance. |
| **Shard 0 grants allowances, and recalls them all before a refusal** | It is exact with sync durability, and a refusal uses only values from during the call. Its cost is that a call near its limit waits for a shard that is down. A timeout would turn a failover into a wrong `EDQUOT`. |

One mechanism, the round, recalls allowances, spreads a changed limit, measures the usage for a refusal, and removes a quota. A refused call at an unchanged
usage costs shard 0 no log entry.

These traps shaped the protocol:

- **A late report must not replace a later one.** Taking the minimum of two allowances is safe, but it pairs the returned allowance with the older, lower usage. So reports are ordered by their log position.
- **A recall sets the allowance to 0, not to the usage.** Otherwise a shard above a lowered limit could delete a file and create another for ever.
- **A recall can overtake the calls that a grant has woken,** and two shards would then pass one inode back and forth. A recall waits until the grant is 5 ms old.
- **A mkdir creates its inode on a participant,** after another shard has decided. Without a reservation, the excess would be the number of prepared transactions.
  The participant predicts its raises and adds them to its vote as a fact. That stores the reservation in the prepare without a new field, and lets the deciding shard abort a wrong prediction.
- **The first quota is enforced only after all shards have counted.** Otherwise the counted shards would wait for the slowest one.

## Counting

From its first quota on, a shard keeps an account for every user, group and project. One scan then serves all later quotas, where a scan for each would
take a thousand scans for a thousand users. The scan stores its cursor with the accounts, so the shard serves meanwhile. After the last quota is removed,
nothing is written, and an epoch voids the old accounts without deleting them.

Bytes are sizes, because only files with a layout have a block count. A size report is refused like any other raise, as NFS fails a `close`. Accepting it would leave the bound to the data servers.

## Projects

A project is an inherited extended attribute, and a rename or link across a boundary fails with `EXDEV`, as on XFS and Lustre. Walking up the parent pointers instead would
make every create a transaction. The mode has no free bit for a flag like that of ACLs. So a create compares the length of its directory's record with 43 bytes, the least that can hold the attribute.

## Cost

Instructions of a leader for each operation, from callgrind of `replay --replica` as in `scripts/count-instructions`: one shard, 100,000 files, 15,000 operations/s, release builds, one run each.
The builds are `8cea658c` without and with the server's part of quotas, so they exclude other changes.

| Workload | Before | No quota | Change |
|---|---|---|---|
| Sync creates | 24,755 | 24,893 | +0.56% |
| The nightly's mix | 16,320 | 16,414 | +0.57% |

Both builds replayed the same 4 s of inputs. The difference of the creates is that of decoding a call, about 140 instructions, because the compiler no longer inlines the decoder of an
inode id. The checks themselves add about 20.

| Workload | No quota | With quotas | Change |
|---|---|---|---|
| Sync creates | 24,546 | 32,690 | +33% |
| The nightly's mix | 13,692 | 16,363 | +20% |

These are separate runs of 12 s, during which a job set far limits on all 24 groups and on about 150 of the 400 users. They include those calls and the counting of the 100,000 files. The cost of a create
is two more records in its entry, each read twice. Keeping the accounts decoded in the leader's memory would save the reads; nobody has measured that.

On a loaded machine with the test profile, four shards on three cores: `quota set --project` of 20,101 inodes took 0.9 s, and a further quota 0.07 s.

## Checks

The checker's model and rules were written from the specification alone. `campaigns/simulation-quotas.toml` passed seeds 0 to 699, with 4,372 failovers. The job also passed 60 seeds each beside the loads
of `simulation.toml`, `simulation-growth.toml` and `simulation-leases.toml`, and 9 of `simulation-full-disks.toml`. In `simulation-replays.toml`, whose timeouts are short, it passed 54 of 60 seeds, and the other 6 were inconclusive.

| Mutant | Seeds of 30 that detect it |
|---|---|
| `early-allowance` | 30 |
| `quota-uses-old-remainder` | 23 |
| `quota-ignores-prepares` | 9 |
| `failover-forgets-allowances` | 4 |

A trial as a user found two faults that no simulation reaches. After a refused size, a reader's `close` failed too. And one file with 16 KiB of extended attributes kept its tree from becoming a project.

## What remains

- A data directory holds refused bytes, so a user who ignores errors can fill it with many files. A data server would need an allowance of its own.
- A client that claims a replay is not limited, as with `ENOSPC`.
- There are no soft limits, no grace periods and no `quotactl`, and `df` does not show a project's limit. C and Python get `EDQUOT`, but cannot set quotas.
- A round sends one message to every shard. No run has had quotas on more than 32 shards, where 9 simulated seeds passed.
