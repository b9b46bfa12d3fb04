# Full disks

A disk that really filled ended its replica: 45 of 60 seeds of

```text
flushline sim --set disk.capacity_bytes=4194304 --set disk.atomic_write_bytes=4096 --set load.ops_per_s=3000
              --set cluster.shards=2 --set namespace.files=30000 --seeds 10000..10024
```

| Step (cumulative) | Exits in 24 seeds | What it showed |
|---|---|---|
| The leader answers `ENOSPC` while low on space; the log counts as used; all runs are compacted then | 23 | No gain. The smallest production store failed its fill test too. |
| Tables shrink to fit the largest free range; manifests get their own area | 23 | This fixed the production store. The guess that fragmentation also explained the seeds was wrong. |
| Compaction waits for each commit as soon as it enters the reserve, not one commit later | 3 | It had run ahead of the manifest, which still held 300 KB of its inputs. |

In the last three seeds (10002, 10012, 10017) one run alone outgrew the region. A `tiny` table of 4.4 KB occupies
8 KiB and a shrunken one of 2.7 KB only 4 KiB, so rewriting can expand the tree by a fifth. But with
`store.table_bytes=2560` and 36,000 files two seeds still exit, and one has a timeout, so padding is not the whole cause.
Handles, reply records and `setattr` may also grow past the 256 KB reserve of this disk.

Counting only large free ranges made `ENOSPC` come and go with each compaction, which failed the fill test. All
ranges count now, and the state has 32 KiB of hysteresis. The sweeps above precede that change. With the production
geometry it still came and went exactly at the threshold, probably as tables were repacked, so the test now fills 0.5%
beyond the threshold with replays before it expects each `ENOSPC`.

Six seeds end in a recovery timeout. In the two examined (10006, 10019), two replicas had no data at the end: a
follower that needs a snapshot formats its disk if two trees do not fit, and the fault makes both followers need
one. The shard then waits for an operator, by the restart rule. Installing a snapshot range by range,
in place, would avoid the format.

With three replicas, only one follower can have formatted. The other left the shard to wait for its turn, and reported
itself as a learner too. It answered no restart query or vote request, so the first never got its snapshot. With five, two
could really format at once. A follower now keeps voting while it waits, and formats only if every peer reports flushed
data and none asks meanwhile. The 24 seeds then have no recovery timeout. Three still have an exit for lack of space
(10012, 10016, 10018). The last also has operation timeouts, which it does not have on the default disk.

A reply alone cannot tell the checker about `ENOSPC`, because the client may die before it arrives. So the leader
records which entry failed, and the checker accepts that only for a record-adding call on a shard whose disk trace
has passed half the capacity. Replays are exempt from `ENOSPC`: refusing one would lose an admitted mutation.

## Making the reserve sufficient

The reserve works only if nothing can outgrow it. These could:

| Cause | Change |
|---|---|
| Padding: 1.2 MB of records occupied 1.8 MB, and a rewrite moved that by a fifth | A table ends just before an alignment boundary, with at most about 1/16 of padding. |
| A compaction keeps one partly merged table per run: up to 64 MB, against the smallest production reserve of 8 MB | A table is at most 1/1024 of the region. |
| A manifest or a snapshot install took the range that a table was sized for | Manifests use their own area on a full disk, and background work waits for an install. |
| Handles, `setattr` and longer names | A second threshold refuses them. |

Only the first was observed; reading the code found the others. Two further changes keep a full shard fast enough: a
checkpoint merges up to 16 waiting memtables, and compaction waits for a commit only when free ranges are scarce. All
were made together, so no gain is known alone. Seeds 10000 to 10299 then pass. Packing frees space, so 60 more seeds ran
with 52,000 files instead of 30,000; they pass too. Seed 10012 answers `ENOSPC` 3,765 and 17,306 times in the two.

Making all background work wait for an install was wrong: behind a stalled install the log filled for good (seed 280 of
the store's model test). A full log now ends the wait, and on a full disk aborts the install.

The thresholds now apply to the tables of the durable manifest instead of the allocator's free space, which includes
compaction outputs and pinned tables. The fill test no longer needs its 0.5% beyond the threshold.

A repeat of seeds 10000 to 10099 at 27fc3f9 had no exit either, but 10070 ended in a recovery timeout.
One follower had formatted its disk for a snapshot when the leader read a corrupted block. The third replica kept
all data, and the shard waited for an operator. The guess that only an install in place could avoid that was wrong. A
replica that erases its own log knows where the log ended, so it now votes exactly as it would after a restart with that
log. A first version required the log to have reached the restart floor, and did not help: the follower had just
restarted. A second forgot the erased term, and so could vote twice in it; review found that. The stateright model
lacks this path. If the process restarts before its snapshot is complete, the position is lost and it abstains as before.

### Reply records

Failed calls have reply records too. These sweeps use 52,000 files: seeds 11000 to 11023 with mostly `setattr` and
`open`, and 11100 to 11123 with 300 clients. No replica exited in any.

| Step (cumulative) | Seeds with timeouts | What it showed |
|---|---|---|
| No new reply slot beyond the second threshold, at 25% of the reserve | 6, 2 | A client fell to one mutation per refusal backoff. |
| Delete acknowledged slots; second threshold at 10%; refuse slots from 45%, except to removals | 0, 2 | By reading, a mutation that pins its predecessor never counts as the oldest, so it was refused until its timeout. |
| Refuse for at most 5 s; best fit on a full disk | 0, 1 | In 11105 a call left its lock queue whenever the log was full, and was overtaken for 20 s. |
| Keep the queue positions, and wake the oldest call first | Not run, 1 | See below. |

Best fit answers a failure of the new test for these records: first fit left only 4 KiB ranges, and a table with one
4,000-byte symlink needs two. Nothing guarantees such a range if records are as large as tables, as only `tiny` allows.

Seed 11105 still ended in `unexplained-timeout`. Its only replica has 5 ms flushes and a full log, which each
compaction of all runs drained by at most 128 KB, so the shard stalled for seconds under 3,000 operations/s.

| Step (cumulative) | Slowest operation of 11105 | Seeds 11100 to 11123 |
|---|---|---|
| While memtables wait for space, the next one grows to 1/8 of the reserve, and overwritten values do not count | 15.6 s | 11112 exits with `NoSpace`: its checkpoints held mostly decisions |
| A shard that is low on space starts no transaction beyond 64 prepares | 12.0 s | All pass |
| The limit is per deciding shard, so that an outage does not spread, and lower for young calls | 11.5 s | 11110 and 11112 exit, so that pass was luck |
| Retire decisions first when a full log regains space; dropped | Not run | No change |
| Retire decisions every 20 ms instead of 500 while low on space | 12.3 s | All pass |

Nothing bounds the decisions of a full shard whose peers have space but cannot resolve their prepares.

Each new client still adds one reply record, because it must be able to remove files. Enough of them use up any reserve.

## Can a follower's full log stop a shard?

This is an argument, not a test. A leader keeps at most a quarter of the ring unapplied, and proposes only after its
first entry is committed. Its appends carry that commit; a follower applies it without a flush, and the checkpoint
then drops all overwritten frames. So a ring fills only if leaders that never commit overwrite each other's inherited
tails about four times. With three replicas, two hold those tails and can still flush, so they form a quorum. With
five, the other three could fill in theory.

## A full host

A write to a hole of the sparse file can fail at any fill level, in the log as well, and it ended the process.

| Option | Result |
|---|---|
| Repeat the failed write | Built, as the last resort. Reads continue, but a removal needs a log write too, so nothing can free space. |
| Allocate the whole capacity at creation | Not built: 16 GiB for each replica of an empty cluster. |
| Write a probe sector ahead and let the device allocate the prefix | Not built. It would add writes to every crash trace, and must not overlap a table's write. |
| A `Reserve` command for the log and a headroom; a refusal lowers the capacity | Built. The existing thresholds then apply unchanged, and removals make room again. |

On a tmpfs of 420 MiB with three replicas and 5,000 symlinks of 4 KB, another file took all free space. The shard then
accepted 4,820 more symlinks, answered 2,180 with `ENOSPC`, and listed all 9,820.

A new process does not know what its predecessor reserved, so it bisects. Stopping within one table of the truth left the
shard low on space after removals that should have sufficed; it now bisects to 4 KiB.

Seed 10016 with 4 MiB disks then showed a shard that stayed up but never progressed. Its oldest run grew from 1,330 to
1,875 KB while the measured use of the reserve lagged behind the memtables that waited for space, and 75 forced
checkpoints took the last free range. With those memtables counted, the seed passes with no forced checkpoint; five other
seeds kept their verdicts. Reply slots for requests older than 5 s and replays are still exempt, so this is no bound.

## One memtable per compaction was too few

Simulator seed 468 at `9ccca8a` stalled a shard for 20 s without a fault. Backups that pin tables and the new merge thread were
suspected, and a trace of the store ruled out both. The tree took 59 to 70% of the reserve, so no checkpoint fitted, and each
compaction of all runs, which took 2 to 12 s, was followed by a forced checkpoint of one memtable. About 25 memtables waited and the log
was full. A memtable of 32 KB gave a table of 10 KB, mostly reply records. The forced checkpoint now takes as many memtables as have a
merged size within the bound of one. The seed then passes, with a slowest operation of 5.9 s.

## Large prepares

Simulator seed 2142280 at `01eba3db` stopped a shard for good. A directory had 16 KiB of extended attributes, and each prepare
that read its inode stored a copy. The limit of 64 prepares thus allowed four times the reserve. A backup pinned the tables while
48 memtables accumulated. Each exceeded the bound of a forced checkpoint by itself, so they were written one at a time, with
prepares that later memtables had long deleted. After four of them a compaction found no range for its next table, and the log was full.

The prepares of a full shard now have a limit in bytes too. A checkpoint that lacks space takes all memtables whose merged size
hardly exceeds that of the oldest, also if some fit unmerged. Both changes were measured together, on 120 variants of that seed with
slightly different flush latencies: 2 stopped a shard before, and none afterwards. Only the first participant of a transaction
applies the limit, because a later one would wait while locks are held.

Two variants then ended in a recovery timeout through a cycle of waits. A follower could format only after the leader's verification,
which needed the checkpoint of a repair. That needed a compaction, and the transfer to this follower pinned the tables. The leader now
suspends an unanswered transfer until the repair is saved. Suspending it whenever checkpoints wait for space was rejected on paper: a
leader with an exhausted reserve might never send a snapshot.

## A compaction that kept its inputs

The profile for the mutant of large prepares also stopped shards without that mutant. The largest free range had 12 KiB, and the next
table needed 16. About 200 KiB of merged inputs were still allocated, because the durable manifest listed them. A compaction commits early
only if no table of the configured size fits, and with the `tiny` store that is 4 KiB. A failed allocation now commits any changed runs.

| Store and disk, with values of 16,000 bytes | Seeds that stopped a shard before | After |
|---|---|---|
| `tiny`, 8 MiB | 2 of 20 | 0 of 100 |
| `tiny`, 4 MiB | 20 of 20 | 3 of 20 |
| `production`, 128 MiB | 0 of 6 | Not run |

All seeds count from 1000. The first two rows had backups only before the fix. To reproduce the failures at 4 MiB, set
`disk.capacity_bytes = 4194304` in the profile "large prepares on full disks".

## A reserve of 12 records

A trace of the allocator shows the same end in all three seeds at 4 MiB. A compaction needs 16 KiB for a table with one record, and the
largest free range has 12 KiB. Nothing is pinned, and no input is freed before that table is written.

| Seed | Free space | Free ranges | Input runs of unfinished compactions |
|---|---|---|---|
| 1012 | 52 KiB | 5 | 7 |
| 1013 | 52 KiB | 5 | 5 |
| 1015 | 76 KiB | 11 | 14 |

Checkpoints leave half of the reserve to compaction, here 128 KiB. That assumes tables of at most 1/1024 of the region, but one record
takes 16 to 20 KiB of 2 MiB. Each input run can keep one partly merged table of that size, and the ranges below 16 KiB count as free
although they cannot hold one. Seed 1015 was not even low on space at its last checkpoint, so a stricter limit on the prepares of a
full shard would not have applied.

**This is not fixed; `docs/spec/limits.md` states it as a limit.** A reserve for 32 runs with such tables would take 2.5 MiB, which exceeds the
region. Counting only large free ranges was not tried again, because it had made `ENOSPC` come and go, and it does not bound the inputs.

The smallest disk of the `production` store, 128 MiB, passed seeds 1000 to 1011 with no failed table allocation. To reach `ENOSPC`, the
profile needed 20,000 files and 48 s of `setxattr`; 24 s did not fill the disks.

Of the default seeds 4000000..4003000 at `f2d80454`, only 4001485 failed. It has this profile with its 8 MiB and one replica, and a shard stops deciding transactions.
That disk is below the stated limit too, so the cause is probably the same, but it was not traced. The profile is unchanged, so long sweeps will meet this failure.
