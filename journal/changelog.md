# The changelog

[The manual](../docs/spec/changelog.md) has the promises and the protocol.

## The problem

Purge, backup and the deletion of file contents need every change, and a watch loses its events in a failover.
A consumer must never see a change that a power loss undoes, and must be able to apply the records of all shards one by one to a copy of the tree.

## Options

All were compared on paper.

| Question | Option | Result |
|---|---|---|
| Where are the records? | In the replicated log | It holds keys and values without their calls, and a checkpoint or a snapshot truncates it. An absent consumer would block both. |
| | In a ring of reused keys | It needs no deletions, but bounds the count of entries instead of their bytes, and never returns its space. |
| | In a table, written by the log entry of the change (chosen) | A record is saved, lost, repaired and transferred with its change. It needs no further flush, and the LSN is its position. |
| What does a transaction record? | Each shard's half | Between the halves of a rename, an inode has no name or two. Each consumer would have to join them. |
| | All effects, at the decision (chosen) | One call has one record. A participant's directory times and freed inodes are known only at its resolution, so they follow there. |
| How are shards ordered? | By a logical clock | Each log entry and each message between shards needs a stamp, also without consumers, and an idle shard must advance its clock before the reader can continue. |
| | The reader waits until all parts of a transaction are next | Two shards can log two independent transactions in opposite orders, and the reader then waits forever. |
| | Each entry names its predecessors (chosen) | A decision follows its prepares, and a resolution its decision. Each edge points forward in real time, so there is no cycle. A conflicting operation waits for the locks, so it precedes the prepare or follows the resolution. |
| Where is the cursor? | Each position on its shard | An interrupted acknowledgement leaves a state that was never a prefix. |
| | All on shard 0 (chosen) | It moves atomically. The other shards get their positions afterwards, only to delete entries. |
| What happens at the limit? | Mutations fail | One forgotten consumer stops the file system. |
| | The oldest entries are deleted, with a `gap` (chosen) | The consumer rescans. |

A record holds an inode's whole state, not the arguments of its call. So a consumer does not repeat the rules for times, setgid bits and ACLs, and can apply records
over a concurrent scan.

## Measurements

Instructions of one shard's server, from `scripts/count-instructions`. Without a consumer, one recording of 120,000 operations was re-executed by builds with and without
the calls into the changelog and the [file locks](file-locks.md).

| Load | Without both | With both, unused | Per operation, unused | Per operation, with a consumer that keeps up |
|---|---|---|---|---|
| Creates | 3,467.4 M | 3,471.2 M (+0.11%) | 33,080 | 44,339 (+34%) |
| The nightly's mix | 1,954.1 M | 1,955.2 M (+0.06%) | 19,924 | 23,102 (+16%) |

Of a create's further instructions, about 4,100 write the entry, 1,200 read it and 1,200 delete it. The store's writes and merges take the rest.

`scripts/measure-changelog-and-locks` gave these medians and ranges in six runs on 32 idle cores, with one shard of three replicas and 2 million creates for each row.

| Measurement | Per second |
|---|---|
| Creates without a consumer | 310,000 (275,000 to 337,000) |
| Further creates, with a consumer that does not read yet | 190,000 (182,000 to 213,000) |
| `changelog read` of their records, afterwards | 258,000 (225,000 to 266,000) |

So one reader is faster than one saturated shard, but not than two. Reading during a saturating load was not timed. The second row has a larger store than the first.

## The copy after a campaign

`tests/changelog.rs` builds a copy of the namespace from `changelog read`, requires that each record is a valid operation on it, and compares it with `export`.
It passed with 40 power losses and an added shard.

The same code also ran once beside a campaign with all 353 faults of the nightly, on 8 shards with 20,000 files, 60 clients
and 1,500 operations per second. A bulk load has no records, so that copy started from an `export` at the registration. After 392 failovers and 64,864 records, it equalled
the 32,498 entries of a second `export`. The checker cannot judge such a run, because the reader is no client of its load. Runs with the job `consume` are checked, page by page.
`scripts/check-changelog` [repeats the comparison](audit.md#the-changelog-on-a-large-namespace) with 2 million files, from an empty copy.
