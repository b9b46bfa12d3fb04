# The leader of one hot directory

`campaigns/hot-directory.toml` offers 520,000 operations/s of the nightly's mix, nearly all to one directory, and cuts the power of its leader three times.
**It does not pass.** The served rate has about doubled, to 233,000/s on an undisturbed host.

## The roofline

Mutations are serial, so one thread executes all of them. At 520,000/s it has 1.9 µs per operation, and about 1.6 if it must also drain the backlog of an outage.
Of the operations, 26% are mutations, 3% are listings and 2.5% are transactions. At the isolated figures of 3.3 µs per create and 0.8 µs per lookup, mutations and
lookups alone take 1.4 µs. So reads had to leave the main thread, and even then little remains for transactions.

## Why the campaign was far below the isolated figures

A profile of the scaled campaign showed 7.7 µs per operation on the main thread.

- **Listings took 3.6 µs of that, or 115 µs per page.** A page passed over the tombstones of earlier files, sought each run again, and sorted the memtable's new keys.
- **Readers declined keys with an unsaved version.** So a `setattr` of the hot directory sent every lookup back to the main thread.
- **Tasks that were created while a backlog ran never reached a reader.** So the readers idled exactly when they were needed.
- **The main thread ran merge steps** whenever the merge thread fell behind.
- **`RequestQueue::list_upcoming` was linear in the backlog.**

## The changes

| Up to commit | Change | Main thread, µs per operation | Without reader tasks that it ran itself |
|---|---|---|---|
| `0b00fd29` | | 7.7 | |
| `4e63d55e` | Readers execute on the executed state, listings included. A result carries the LSN that it depends on, and the gate holds its reply. Merges drop tombstones that hide nothing. | 5.5 | 4.4 |
| `3c1a2655` | Every task reaches the readers, of which there are four, and listings are tasks of their own. A scan over many tombstones triggers a merge. Memtable indexes are reused. | 3.2 | 2.4 |
| `f437cbfb` | I/O threads decode requests, one thread serves the other shards, and readers free the batches. No merge step runs on the main thread. An interval collects at most 1,024 requests. | 3.2 | 2.5 |
| `9b3964ba` | The sending thread assembles replies. A transaction is not evaluated twice before a fetch. Clients ask for fewer leases after repeated misses. The interval is at most 2 ms with ten idle cores. | Not measured | |

These come from `perf` on six cores of a busy machine, so they are only a guide. The changes within a row were not measured separately, and **the third step shows no gain.**

Callgrind counted 20,000 instructions per operation in a replay of the leader of `f437cbfb`, with 1.04 million operations and no link-time optimization. There is no count of the same load from before.

| Work | Thread | Instructions per operation |
|---|---|---|
| Lookups and listings; listings alone | Readers | 8,060; 3,500 |
| Merges and loading tables | Merge | 1,850 |
| Decoding | I/O | 1,100 |
| Mutations, at 11,500 each | Main | 3,100 |
| Transactions | Main | 2,200 |
| Sessions, intake and dispatch | Main | 1,400 |
| Replies | Main | 670 |
| The rest | Main | 1,600 |

## Time table

The builds alternated on 32 EPYC cores with seeds 301 to 303. "Before" is `0b00fd29`. "After" is the code of `58577053` on a slightly earlier base, which also has
fair shares, leases and the changelog. The table is of seed 303, the only pair from which the host took no CPU time.

| | Before | After |
|---|---|---|
| Bulk load; start, s | 0.2; 0.4 | 0.2; 0.4 |
| Load, s | 40.0 | 40.0 |
| Its cores: computing, kernel, network, idle, % | 15, 4, 1, 80 | 27, 6, 2, 65 |
| Drain; scan; check, s | 2.8; 0.3; 0.4 | 1.8; 0.7; 1.1 |
| CPU time of servers, load, agents, controller, s | 167, 48, 13, 48 | 248, 100, 19, 106 |
| Hot shard: saturated; CPU time, s | 40.3; 59.8 | 40.3; 104.3 |
| Hot shard: p50; p99, ms | 1,012; 3,457 | 999; 5,374 |

| Seeds 301, 302, 303 | Before | After |
|---|---|---|
| CPU time that the host took, % | 6, 15, 0 | 16, 18, 0 |
| Thousand operations served per second | 95, 95, 104 | 181, 178, 233 |
| Million refused | 17.0, 16.9, 16.6 | 13.5, 12.8, 11.1 |
| Thousand not offered by the load | | 0, 678, 228 |
| Stall after a power loss, p50, ms | 188, 218, 154 | 174, 200, 176 |
| p50 of the group `others`, ms | 6.7, 8.4, 6.1 | 4.7, 4.8, 3.4 |
| The nightly with a tenth of its faults: healthy p50, ms | 8.0, 8.2, 3.5 | 6.5, 2.8, 2.9 |
| Its p99, ms | 46, 54, 27 | 56, 29, 35 |
| Its CPU time, s | 160, 149, 133 | 180, 144, 161 |

All six runs of the hot directory were inconclusive, without a violation or a timeout. With the rate lowered to 125,000/s, nothing was refused, but the steady p50 was 11.1 ms
against a limit of 10, while the host took CPU time. So no rate is known at which the campaign passes.

On another machine, `0b00fd29` served 128,000 to 130,000/s, and `3c1a2655` 173,000 to 249,000. **So the gain of the later commits cannot be told from the noise.**

## Other mixes

`campaigns/hot-directory-mixes.toml` does not pass either. It had no violation and no timeout with seed 301, while the host took 16%. Each phase inherits the backlog of the one before.
At a tenth of its rates, it passed on six cores.

| Phase | Offered per second | Thousand succeeded | Thousand refused | p50 |
|---|---|---|---|---|
| Creates | 200,000 | 716 | 59 | 1.2 s |
| Reads, 30% of the lookups missing | 700,000 | 828 | 1,160 | 3.3 ms |
| Listings | 100,000 | 294 | 1 | 1.4 s |
| Unlinks | 200,000 | 519 | 55 | 4.3 s |
| A hot spot that moves, for each of three shards | 250,000 | 470 to 484 | 3 to 15 | 1.2 to 1.7 s |

## 100 million entries

**The target of half the rates of a million entries is missed.** `flushline bench` ran against one replica of `3c1a2655` on a tmpfs, with three cores of a busy machine.
A million entries were created at 233,000 to 284,000/s, and unlinked at 174,000 to 179,000/s. The large fill was stopped at 97.9 million after 20 minutes, at 25,000 to 30,000/s.
Listing and emptying that directory were not measured.

The oldest run had no filter, so each create read one of its blocks to find its name absent, and took 24 µs of the main thread instead of 4. Since `58577053`, a directory that fills several tables has
filters there. In its test, that lowers the cache misses from 4,521 to under 1,000. The fill was not repeated. An unlink in random order still needs two uncached blocks.

## What stands in the way

**Under overload the main thread takes about 4.6 µs per served operation, and the scaled profile explains only 2.5.** Refusing as many requests as it serves, lease requests and the system calls
for seven other shards are candidates. A profile at full size on an idle machine comes first. These were not built:

- **Cheaper transactions.** Each takes 20 to 25 µs, so 2.5% of the operations cost as much as all other mutations.
- **Evaluating mutations on the readers**, so that the main thread only validates and appends them.
- **One write of the directory's inode and the counters per batch.** The log can end after any entry, so this changes the format.
- **Reads that bypass the main thread**, or run on followers. It still checks each session and dispatches each result.
- **Checksums and woken cold reads on the readers**, which a huge directory and a cold shard both need.
