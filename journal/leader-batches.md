# The leader's path of a request, in batches

## The problem

At `122832d0` each request passed every layer alone. An I/O thread decoded it, and the core thread tracked it, queued it, wrapped it in a
task, built an owned reply and queued that three times. Then an I/O thread encoded it. The profile was flat, and two rounds of tuning had
gained little ([speed-targets.md](speed-targets.md)).

`scripts/count-instructions` measures the cost: callgrind of a recorded leader, for 300,000 operations on 625,000 files.

## The design

| Part | Before | Now |
|---|---|---|
| Input | One decoded message per input | `RequestBatch`: the undecoded requests of one read |
| Waiting for the iteration's budget | A B-tree and two hash maps per request | The batch stays undecoded for up to 50 ms, and only then gets that ranking |
| Execution | Every request became a task | It runs in its batch, and is copied into a task only if it must wait |
| Locks | A list for every mutation, and for every read while anything was unsaved | A lock is listed only if its object is held, unsaved or remote. A call that is blocked runs again and lists all. |
| Replies | One owned message per waiter | Encoded once, into a buffer per connection and dependency. A mutation's outcome is encoded once for its record and its reply. |
| Acknowledging slow requests | Every request was tracked | A scan of the replica's queues every 160 ms |
| `readdir` | An allocation per name, on both sides | `PackedEntries`, which is copied into the reply |
| Other threads | They searched the tables, and the core executed | They execute simple reads on a snapshot at the frontier |

Three things changed for a client, all within the protocol. A reply's credit grant is that of its execution, not of its release. A reply
can wait for a later entry of the same batch. A short backlog is served in the order of arrival, not by the age of its calls.

A snapshot read is the same as a read on the core, because it is used only if no observed key had an unsaved version and no observed object
was locked. Reading past unsaved versions would also be linearizable for sync calls, but a resolved transaction releases its locks before
its entry is saved, so the read could show half of a rename. The mutant `snapshot-read-ignores-locks` is detected by 2 of the first 12 seeds.

## What each step gained

Instructions per create, per operation of the mix and per lookup. The store changed at the same time
([versioned-memtable.md](versioned-memtable.md)), so the table also sums the functions of each layer, without their callees.

| After | Total | Server core and gate | Leader | Namespace | Encoding |
|---|---|---|---|---|---|
| `122832d0` | 44,300; 21,500; 16,900 | 1,720; 1,540; 1,360 | 3,580; 2,360; 2,010 | 1,400; 1,440; 980 | 2,690; 1,560; 820 |
| Packed pages, batches and reply buffers | 44,000; 21,900; 13,900 | 1,150; 1,250; 720 | 3,010; 1,770; 1,380 | 1,370; 890; 970 | 3,990; 2,570; 2,140 |
| The codec, fewer locks, attributes without the tail; the store's versions | 38,900; 17,900; 13,300 | 680; 670; 470 | 2,310; 1,610; 1,380 | 1,310; 630; 550 | 2,620; 2,150; 2,040 |
| Permissions alone, the undecoded backlog; the store's resident tables | 29,200; 15,600; 10,400 | 860; 830; 660 | 2,230; 1,480; 1,250 | 1,060; 540; 470 | 2,690; 2,120; 1,890 |

- **The first row omits work that the others include.** The driver then decoded requests and encoded replies, outside the replay. That is the
  rise of 1,000 to 1,300 in the last column, and with its copies it hid most of the second row's gain.
- **The totals vary with the machine's load,** by about 10%, because the recording does: the sizes of its batches, and how much of it passes
  the ranked admission queue. That queue cost the mix between 0 and 720 by itself, and the table omits it.
- **The last row includes the start,** in which the store indexes its tables: 1,500 to 2,100 per operation at this length.

At `c96cc995`, on an idle machine, the totals are 27,700, 14,600 and 11,000.

## Throughput

One shard of three replicas on real files, on 32 idle EPYC cores, alternating between the commits:
`flushline bench create lookup --count 2000000 --outstanding 8000 --threads 4 --interface driver`.

| Thousands per second | `122832d0` | `c96cc995` | Ratio of the medians | Target |
|---|---|---|---|---|
| Creates | 197, 190, 207 | 269, 290, 221 | 1.4 | 3.5 |
| Lookups | 604, 595, 690 | 1,127, 1,134, 1,092 | 1.9 | 4 |

Both targets are missed, and these gains include the store's and the client's. The reader threads were not timed by themselves. A run just
before they replaced the search threads, with three client threads, served 1.0 to 1.1 million lookups/s. So they have probably gained little so far,
and it is not known which thread now limits lookups. One recorded run of the mix at 400,000/s started the I/O and reader threads, served about half of that
rate, and replayed identically.

A CPU-time profile of the create benchmark and its cleanup, on four busy cores, shows why time fell less than instructions. On the leader's thread, two
iterator loops that probably belong to the store's prefetch take 17%, indexing the writes 11%, the kernel 13%, and no function above the store more than about 2%. These
are likely CPU cache misses. The search threads used to take the searches of mutations off that thread, and the reader threads do not.

## What failed or gained little

- **A faster codec was expected to halve the encoding.** A serializer for postcard's format that handles eight bytes of an integer at once saved
  1,400 per create, together with the single encoding of the outcome, but only 100 per lookup. A long integer still costs about 50
  instructions without `pdep`, and a reply has eight of them. Direct paths for two and three bytes then saved 300 of 3,100 in a microbenchmark of one request,
  one reply and three records. Times and client ids of a fixed width would save more, but change stored formats.
- **Names are not borrowed.** A decoded request allocates its name once, which costs about 130 instructions. Borrowing it needs a
  lifetime in `Operation`, `Object`, `Lock` and `Effect`. The execution no longer shares the name, except in an effect or a listed lock.
- **Reading the clock once per 16 frames** broke the transport's time limit for a caller with slow requests, and was reverted.

## Lookup batches

### The profile

`perf record -g` of `nightly-10x.toml`, scaled to 2 shards and 100,000 operations/s with 21 failovers, ran on five cores of a busy machine. So only its shares are reliable.
At `e45b56b8` the servers' main threads took 14.8 µs per operation, of which the kernel had 2.4, and the merge threads took 2.5.

**We first scaled the clients down with the shards, which was wrong.** Every client uses every shard, so a leader has 40,000 sessions at any size. With those,
loading sessions rose from 0.5 to 2.9 µs per operation, or 19% of the main threads. A new leader scanned all runs once for each client, while its backlog waited.

We had also expected system calls to dominate. At this load the batches are already large, and the time goes to CPU cache misses in user space.

### The changes

| Change | What it gained by itself |
|---|---|
| A `LookupBatch` keeps the result of each key, so an execution only probes the newest memtable again. The row cache gets only the results that needed blocks. | See the instruction counts below. In time, the searches and lookups stayed at about 1.5 µs apart from the sessions' keys, because the second lookup had hit the CPU cache. |
| A session with fewer than 8 reply slots is loaded by lookups in that batch. | 2.9 µs per operation became 0.4, and about 0.5 more in the batch's search. |
| The batch starts the disk reads of all its keys, and woken tasks and the requests that a new leader has deferred run in batches too. | Not measured by itself. A cold lookup had searched the runs 8 times, one key at a time. |
| Beyond 2,048 disk reads, tasks wait in the order of their ages, and only as many run as find a slot. All of them used to run again after each wave of reads. | Not measured by itself. The old cost was quadratic in the backlog. |
| Reader threads look up the keys of mutations too, and name the missing blocks. They run for any saturated leader, and no longer only on an idle machine. | In the profiles, the searches on the hottest leaders' main threads fell from 13% to 4%. |
| An iteration grows from 128 to 1,024 requests under a lasting backlog, the filters and versions of a batch are prefetched in further steps, and merges have a lower priority. | Not measured by themselves. |
| The main thread reuses the small blocks that it has freed last. | Not measured by itself. `mimalloc` had 5 to 6% of the main threads. |

The last three rows were timed together, alternating with their predecessor `18431d58` on 32 EPYC cores. The nightly had a seventh of its faults, and so 16 s of load. The host
took 9 and 18% of the cores during the first pair.

| | Before | After |
|---|---|---|
| Nightly at ten times the load: servers' µs per operation | 27.8, 23.9, 24.1 | 24.9, 22.1, 23.1 |
| Its healthy p99, ms | 2,802, 1,696, 1,036 | 3,113, 516, 864 |
| Its busiest shard: saturated, s | 5.0, 13.1, 13.2 | 1.6, 13.2, 13.9 |
| Its busiest shard: p99, s | 10.0, 5.8, 3.1 | 8.7, 10.7, 5.4 |
| Thousand creates/s on one shard | 236, 302, 309 | 213, 336, 306 |
| Thousand lookups/s on one shard | 684, 1,119, 1,166 | 891, 1,318, 1,258 |

**So the busiest shard has not gained.**

The instruction counts have not changed by more than their variation either. Both builds had frame pointers, and the machine was busy.

| Instructions | Create | Mix | Lookup |
|---|---|---|---|
| `e45b56b8` | 30,400 | 15,200 | 12,800 |
| `07f9da71` | 30,000 | 14,500 | 12,600 |
| `07f9da71`, recorded for 9 s instead of 3 | 27,100 | 14,800 | 9,450 |
| Target | 8,000 | 5,000 | 4,000 |

**Handing the values to the execution saved almost no instructions.** A read of one key costs 355 instead of 370, because it still compares the key, probes the
memtable and checks for a repair. In a recording of 3 s, most searches also reach tables that are not resident yet, which costs 2,500 per lookup.

### What was not built

- **Writing the inode count or a hot directory once per range.** The log can end after any entry, so each must be complete. Their reads are shared by the batch.
- **Borrowed names.** The allocation is 60 of the 220 instructions that a name takes to decode. Its validation takes 90.
- **Pages on the readers.** The sorted keys of the newest memtable change in place, so a snapshot cannot scan them, and the hot directories all have keys there.
- **Extended attributes in records of their own.** A create still copies those of its directory. The change reaches locks, facts, backups, `fsck` and the final scan.
- **Returning woken reads to the readers.** Their results do not enter the row cache, so a read would need all its blocks cached at once. That risks the livelock of HANG-89.

## The simulator

It passes the consecutive requests of a connection as one undecoded batch. Its first run found that the undecoded backlog ignored the limit of the admission queue, and could
hold 8 MiB more. One limit now covers both.

A packet now costs 3.6 µs and a request in it 2.6, where each request and its reply cost 23. An applied entry costs 3 µs instead of 20. These follow the shares of the profiles above, and
were not fitted more closely. Batches are cheaper per request, so no single factor restores the old utilization. We saturated each campaign's mix instead, and chose the slowdown that gave the old rate.

| Mix | Old slowdown; operations/s | New slowdown; operations/s |
|---|---|---|
| One shard with 20 clients | 5; 6,226 | 20.5; 6,422 at 20 and 6,026 at 21 |
| A striped directory | 2; 23,981 | 6; 23,708 |
| Cross-shard renames, whose ratio `long-rename-storm.toml` takes too | 3; 20,511 | 7.2; 20,669 |
| One replica with 4 clients | 10; 2,286 | 55; 2,341 |
| Lookups of one client | 8; 3,190 | 38; 3,432 at 36 and 3,051 at 40 |

## What stands in the way

**The busiest shard needs 5 µs of its main thread per operation** to drain a backlog between two outages, and takes more than twice that. The three busiest leaders of one full-size profile spent:

| Work | Share of the main thread, % |
|---|---|
| Tasks, most of which are the steps of transactions. Those are 2.5% of the operations. | 21 |
| `readdir`, which is 3% of the operations and partly in that row | 17 |
| Drafting and appending single-shard mutations | 7 |
| Sending | 8 |
| Searches | 4 |

No other part has more than 4%. A transaction costs about 90 µs over its shards, in copies of its proposal, B-trees and lone lookups, so it needs the rewrite that requests have had.

**Creates** keep the main thread busy at 3 µs each. It spends 15% on the evaluation, 10% on the draft, 13% on indexing five writes, and 8% on lookups that no reader had begun.
**Lookups** leave the two readers 70% busy and the main thread 96%. That one spends 24% on executing tasks itself, and 15% on decoding. Both targets need the decoding and the reply
to leave the main thread, so that it only checks the session.

**A cold leader** executes each woken task on its main thread, with its second and third search.
