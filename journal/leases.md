# Leases

[The manual](../docs/spec/leases.md) has the promise and the bounds. This entry has the protocol, its model and the leader's side.
A first implementation stayed on a branch until the checker could judge cached reads, and was not kept. The present one was written again from this design.

## The problem

A `stat` of nine components on the mount sent 36 requests, and `ls -lR` of 9,209 entries 508,801, where ceph-fuse sent 1 and 1,300.
Every absolute path reads the root's shard, so more shards do not help. A client must be able to repeat a read without a request.
No result may become stale, nothing unsaved may be cached, and neither the stall after a failover (135 ms) nor the nightly's latency may grow.

## Options

All were compared on paper.

| Question | Option | Result |
|---|---|---|
| What does a lease cover? | A directory, with its entries and the attributes of its files | A `setattr` names a file by id, so its leader needs a map to every directory that links it, also on other shards. One create ends the lease on a busy ancestor. |
| | One lock object (chosen) | The existing locks already say what a read observes and what a change writes. A hard link or a file on another shard needs no rule of its own. |
| What expires? | Each lease, after 2 s | A second `ls -lR` five seconds later fetches everything again, and 2,000 paths need 2,000 renewals. |
| | The holder, on one shard (chosen) | One request renews all of a holder's leases, even after they have lapsed. |
| Whom does a recall reach? | Every holder on the shard | The leader needs no sets of holders, but a node that changes its own directory costs 4,000 messages. |
| | The object's holders (chosen) | The table has one element for each lease. |
| What does a new leader delay? | Every change, for one lease | Each failover stalls for 2.2 s. |
| | Changes of marked objects, for one lease | A mount that has walked a tree marks all of it, so its writers stall for 2.2 s although every holder is alive. |
| | Every change, until the recorded holders have answered | The slowest of 4,000 holders, or one that failed with the leader's rack, stalls the whole shard. |
| | What the followers remember of read rounds | A grant needs no flush, but after a power loss of a quorum nobody remembers anything. That is over a third of the nightly's failovers. |
| | Changes of marked objects, until the recorded holders have answered (chosen) | It needs a record for each holder and each marker, and none for each pair of them. |
| What does a marker cover? | One directory | The first walk of a tree takes a flush for each directory, and files need markers too. |
| | 256 inode numbers (chosen) | The ids of a subtree are mostly adjacent. A neighbour can be delayed needlessly, but only while a holder is silent. |
| What does the client cache? | Replies | Each caller needs its own, or the client repeats the rules for permissions and errors. |
| | Stored records (chosen) | The cache is a `namespace::View`, so a cached read runs the leader's code. |
| How does a grant travel? | In the reply | A read then waits for the flush of a marker, and `Success` gains a stored variant. |
| | In a message beside it (chosen) | A lease never delays a read, and a lost grant costs only a miss. |
| How does the table store a listing? | One element for each holder and file | 4,000 holders of 2,000 files fill it with 8 million elements, and each grant reads and encodes every inode again. |
| | One set of objects that its holders share (chosen) | A further holder costs one element and a copy of the encoded records. Versions tell which objects each holder has. |
| How does a holder keep a lease across its own change? | A recall with a new stamp and the new values | Concurrent reads of that holder get no grant until it has acknowledged, and a lost message still needs a rule of its own. |
| | It stops using the whole shard until the reply | One busy writer turns off the cache of every other process on its mount. |
| | It names what it suspends (chosen) | The leader only skips those recalls. A wrong prediction costs an ordinary recall. |

## The design

A lease is a shared lock that outlives its read. A *holder* is one cache, which all sessions of a process share.

| Object | It covers | It is granted |
|---|---|---|
| `Inode` | Mode, owner, extended attributes and symlink target, and all attributes of a non-directory | For a directory; for another inode if its ctime is 2 s old. Never without links. |
| `Contents` | A directory's size, link count, times and all its names, absent ones included | With `Inode`, if the ctime is 2 s old and the directory has no stripes |
| `Entry` | One name of a subdirectory or a symlink | If `Contents` is refused, so that paths through a busy directory stay cached |
| `Parent` | `..` | With a directory's `Inode` |
| `Existence` | The right to open a file without a handle | On request, with `Inode` |

Only an object's own shard grants a lease on it. A listing leases the inodes of its entries that are on that shard, up to 128 KiB. A lookup can ask for
the listing of a directory that fits in one page, and gets it at most once a second, or each `stat` of a young file would repeat it.
The age of a ctime comes from the reader's clock. It costs a mutation nothing and needs no history after a failover, and a wrong clock costs only a recall.

The names in parentheses below are the variants that the model refutes.

### Grants

1. A grant waits at the gate for a read round (`GrantIgnoresReadRound`), for the entries that wrote its values (`GrantIgnoresUnsavedValue`), and for those that
   wrote its markers and its holder's record (`GrantIgnoresUnsavedMarker`, `GrantIgnoresUnsavedHolder`). A record whose removal is unsaved is written again
   (`GrantIgnoresUnsavedRemoval`). A frozen leader sends neither grants nor recalls.
2. It omits an object that a prepared transaction has locked (`GrantIgnoresPrepare`). A file has its own lease, whichever listing brought it (`DirectoryCoversFile`).
3. A holder with an unacknowledged recall gets no grant and no renewal (`RenewsUnacknowledgedHolder`), and nobody gets one on an object of a waiting change (`GrantsDuringRecall`).
4. A session does not read the cache while it has a provisional mutation that it does not know to be saved. A failover may have undone that until its replay
   (`CacheHidesProvisionalMutation`).

### Recalls

1. Before a change executes, sends a provisional reply, prepares or decides, the leader recalls the leases on what it writes (`PrepareIgnoresLeases`). It waits until
   each holder has acknowledged or expired. A closed connection ends nothing (`ClosedConnectionEndsLeases`). A resolution recalls nothing, and neither does an open or a close.
2. A holder that has lapsed gets the recall too, because a renewal makes its cache valid again. Nobody waits for it (`LapsedHolderNotRecalled`).
3. Each holder has a *stamp*: the term, and a number from one counter of the leader. Its creation and each recall take a new number. A grant carries the present stamp.
   The client ignores a grant with an earlier stamp than its own (`OvertakenGrantAccepted`). A later one means that the leader had forgotten it, so it first drops everything (`UnknownStampKeepsCache`).
4. A recall names all objects since the holder's last acknowledgement (`RecallNamesOnlyLastObject`), and is repeated until the next. An acknowledgement names a whole stamp
   (`AcknowledgementIgnoresNumber`, `AcknowledgementIgnoresTerm`).
5. A recalled object gets no lease for 2.5 s (`NoBackoff`), and neither does any other object of a change that waits. That outlasts the wait, so the table need not know which changes are parked.
   It doubles, up to 64 s, if the next recall comes within twice that time.
6. A transaction starts its recalls at its fetches and at its begin, so that the waits of its shards overlap. A fetch does not say what it writes, so that recall is a guess.
7. A leader forgets a holder after 60 s of silence, or when it returns its leases. An operator's eviction of a session recalls everything from its holder.

### A holder's own changes

A directory that a process writes has a young ctime, so it had no lease, and Linux's lookups and permission checks there were three requests for a create and six for a rename.

1. A sync mutation lists the objects that its holder has *suspended*. The holder does not read them until the result (`SuspendedObjectRead`), and the leader recalls them only from the
   others (`OwnChangeSparesOtherHolders`). Without a definite result they stay suspended, because a copy may still execute.
2. The holder takes their values from no grant for a read, neither meanwhile (`GrantAcceptedDuringSuspension`) nor afterwards if it sent that read before the result (`GrantFromBeforeResultAccepted`).
3. A single-shard mutation has a grant of its own, with the new inodes and only the changed names. Its saved entry replaces the read round, and the reply follows it. The holder drops what that grant has not
   brought (`SuspensionEndsWithoutGrant`), and what two of its mutations had suspended at once (`OverlappingChangesKeepLease`).
4. The leader ends the suspended leases when the mutation executes, and not at its first attempt. Otherwise another client's change could pass unrecalled while it waits, and the grant would lack that name.
5. That grant renews the holder from the arrival of its latest request. At first it counted from the execution, and the simulator showed two waits in turn: a mutation that had waited for one lease renewed its dead holder for another.
6. A young directory is leased to the holder that has it already, that created it, or that made its last two changes. One change is not enough: each mount that writes into a busy directory would take a lease that the next
   writer has to recall.

### Clocks

The client counts 2 s on `CLOCK_BOOTTIME` (`ClientClockStopsInPause`), from before the first attempt of its request (`DurationCountsFromReply`), and reads that clock after a call has begun.
The leader counts 2.2 s, on a clock that advances by at most 50 ms in one step (`UnlimitedClockStep`). That limit also covers a leader that is paused between reading the time and
receiving a request. The margin pays for two such steps (`NoMarginForClockStep`) and for a client's clock that is 4.7% slower (`NoMarginForDrift`). Only cached reads depend on these assumptions.

At first every long step counted as 50 ms. The simulator then found a stale read in one of 1,500 seeds: four jumps within one lease had used up the margin, and the model had allowed only as many as the margin covers.
A step of over 250 ms now counts as nothing (`LongClockStepCounts`). Doing that for every step of over 50 ms would keep the leases of a busy leader from ever expiring.

### Failovers

1. All leases end with their term. A client that learns of a new term drops the shard's cache, and acknowledges the stamp with the number 0.
2. The new leader takes each recorded holder to hold every marked object (`NewLeaderIgnoresHolders`), until that acknowledgement. Such a holder expires 2.2 s after the election.
   A change of an unmarked object never waits (`NewLeaderWaitsForAllObjects`).
3. A marker stays while any holder may have an object under it, lapsed or inherited (`MarkerRemovedUnderLapsedHolder`, `MarkerRemovedUnderInheritedHolder`). A holder's record
   goes within 0.5 s after its expiry, and not before (`HolderRecordRemovedBeforeExpiry`). So an idle client costs a failover nothing, and its next grant takes one flush.
4. A new leader serves reads while it loads these records, 8,192 in a step. Changes wait for that, but at most for one lease, so damaged records cannot stop the shard.
5. An era may have lost these records, so its leaders delay every change for one lease (`NewEraDoesNotWait`), until one of them has recorded the end of that wait (`OnlyFirstLeaderOfEraWaits`).

### Opens

1. With `Existence` and `Inode`, the client checks the permission and counts the descriptor itself. Only a file with links has these leases (`UnlinkedFileLeased`).
2. It logs an ordinary handle once the file has been open for 1 s, or when it loses the lease. It acknowledges that recall only after the handle is saved (`AcknowledgementPrecedesHandle`).
3. A change that may remove the last link recalls `Existence`. If a holder expires without an answer, the leader first *pins* the file with a handle of its own (`UnlinkDoesNotPin`).
   It closes that once every possible holder has acknowledged or has been silent for 60 s (`PinEndsAtExpiry`).
4. The record of a lapsed holder with `Existence` leases stays, marked as lapsed, so that later leaders pin too (`LapsedOpenerNotRecorded`).
5. A full shard accepts the handle of a leased open, from its reserve.

The design recalled `Existence` at a holder's lapse, to save those pins. With listings that is over 256 objects, which recalls everything, so a second `ls -lR` after a pause would fetch the tree again. We left it out.
An unlink therefore takes two more log entries while an idle holder has that lease.

## What leases cost a leader

`cargo run --release -p flushline-replica --example lease_costs` drives one replica without a network, on 100 directories of 20 files. The counts are callgrind's, and include the
example's own work and that of the store. They precede the change under "Long steps", which adds a hash lookup to most operations of the table.

| Work | Instructions | Of those, for leases |
|---|---|---|
| A create, with no holder on the shard | 20,480 | 56, by a build without the hooks |
| A create beside 4,000 holders of other objects | | 720 |
| A holder's own create, with its grant | | 13,200 |
| A lookup without a lease | 12,250 | None measurable |
| A lookup whose grant repeats a listing, 400,000 times for 4,000 holders | 16,270 | 3,050 |
| One recall of 4,000, with its acknowledgement | 9,900 | |
| Forgetting one of 4,000 holders of 100 listings, with 65 s of ticks | 80,000 | |

So the grants of a job's start cost a leader a third more than one plain lookup for each holder and directory.

**Long steps.** A holder that walks 600,000 files exceeds its share of the table, and the leader removes its half a million leases. In one step that took 83 to 275 ms in six runs on a busy machine, and a pause of 100 ms
costs the leadership. Its leases now become garbage under an obsolete generation, of which each tick frees 8,192. The objects are also in 64 maps, so that none takes long to grow. With both, the longest step took under 10 ms in two runs, apart from one
of 55 to 96 ms that we first blamed on the table: `perf` showed a merge of the store, which only the example runs on that thread.

A lookup of the library asks for a lease only when it repeats a read within 2 s, because the nightly's clients name inodes by id and rarely repeat one. The mount and path resolutions always ask.

## Messages and records

[Protocol](../docs/spec/protocol.md#leases) lists them, and `crates/base/protocol/src/lease.rs` has the types. A `statfs` serves as a renewal or an acknowledgement, so no operation was added, and relays do not combine
such reads. The records are in `Table::LeaseMarker`, which a backup does not read. A marker covers one kind of object, so the creates in a busy directory do not wait after a failover for the leases on its permissions.

## The history and the promise

[The checks of leases](lease-checks.md) has the events, the rules and the mutants.

## The model

`crates/testing/models/tests/leases` has one shard, up to two clients and three objects. Shards are independent, because a transaction is atomic for cached reads if no participant has a lease on
a locked object from its prepare on. Recalls and acknowledgements can be lost, repeated and reordered, and every step can be delayed for any number of ticks.

Ten searches cover two failovers, an era, clock faults, two clients, two objects with a transaction, frequent changes, a provisional mutation, opens, and own changes with and without a second holder. They have 5 million states, and
each of the 43 variants has a counterexample. With one more read or one more change, they have 128 million states and pass too:

```text
cargo test -p flushline-models --test leases -- --include-ignored --nocapture
```

The model takes the 60 s of silence as an event, and a marker as covering one object. It has one waiting change at a time, so the fourth rule for own changes rests on the argument above. It does not check the choice of what to lease,
which affects only speed.

The first version let a change arrive and make its first attempt a tick later. A holder could renew in between, and the wait exceeded one lease. The bound therefore counts from the recall.

## Measurements of the first implementation

It had no rules for a holder's own changes, and one table element for each lease. These are medians of three runs of `scripts/measure-mount /usr/lib/python3.11 MOUNTPOINT`, a tree of 1,501 entries, on an idle machine with 32 cores and Linux 6.18. Flushline had
4 shards of 3 replicas, and was built without link-time optimization. ceph-fuse 16.2.15 had one metadata server and one unreplicated OSD, and replies before it has saved a mutation.
The column for leases is from a second machine of the same type. Runs of one build differ by up to 40%.

| | `e45b56b8` | [Without leases](mount-state-machine.md) | With leases | ceph-fuse |
|---|---|---|---|---|
| First `ls -lR`, s | 12.1 | 12.8 | 2.34 | 2.15 |
| `find`, s | 0.52 | 0.55 | 0.067 | 0.22 |
| `du -s`, s | 2.04 | 2.22 | 0.25 | 0.58 |
| `rsync -an`, s | 1.80 | 1.99 | 0.26 | 0.53 |
| Missing name, nine components, ms | 6.6 | 7.4 | 0.74 | 1.28 |
| `stat`, nine components, ms | 6.8 | 7.3 | 0.80 | 1.46 |
| `cp -a --attributes-only`, s | 18.6 | 16.3 | 13.9 | 3.0 |
| `rm -rf`, s | 4.4 | 5.0 | 4.0 | 2.0 |
| Create, rename, unlink with two components, ms | 5.1, 5.4, 3.5 | 4.3, 5.3, 3.6 | 3.5, 3.6, 2.6 | 1.0, 1.3, 0.9 |
| The same with nine, ms | 11.5, 16.5, 8.8 | 11.2, 17.8, 9.1 | 4.3, 5.3, 3.4 | 1.9, 3.4, 1.9 |
| The library's create by id, ms | 1.1 | 1.4 | 1.2 | |
| Requests of the whole script | 195,106 | 186,983 | 39,877 | |

A warm `stat`, open or missing name at depth 12 sends no request. On an imported copy of the tree, with its 95 directories, the first `ls -lR` sent 152 requests and the second 4 renewals. The first open
of each file sent one read, and none a mutation.

**Reads.** `cargo run --release -p flushline-mount --example bare_round_trips` times a filesystem that does nothing, for which a `stat` of nine components takes 19 round trips:

| Receiving threads | Sleeping | Polling for 100 µs after a reply |
|---|---|---|
| 1 | 63 µs | 19 µs |
| 16 | 21 µs | 41 µs |

So that `stat` cannot take less than 0.35 ms, and the mount needs twice as long. Waking threads dominates: on another machine, with everything on one core, a round trip took 8 µs. There, under load,
polling cut a round trip from 99 to 27 µs, so we added it to the mount's 16 threads. On the idle machine that changed no row beyond the noise (`stat` 0.84 ms), and it was removed. One polling thread that wakes the others only
for a backlog is the next thing to try.

**Mutations** took 2.4 to 3.4 times the library's call with two components, against an aim of 2. That led to the rules for [own changes](#a-holders-own-changes).

**Writers** waited 134 to 265 ms for the recall of 4,000 live holders, 2.11 to 2.12 s for a dead one, and 106 to 219 ms after a power loss with one idle holder, against 82 to 133 ms without.
