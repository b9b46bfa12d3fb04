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

## What stands in the way

The targets are 8,000 per create, 5,000 per operation of the mix and 4,000 per lookup. With callees, in the last row:

| | Create | Mix | Lookup |
|---|---|---|---|
| Decoding the request | 1,130 | 860 | 890 |
| Prefetching in the store | 4,300 | 1,640 | 2,710 |
| The store's lookups and scans during execution | 2,080 | 2,690 | 1,050 |
| The rest of the execution, with the entry and the reply | 7,040 | 4,000 | 2,890 |
| Indexing the writes | 1,810 | 480 | 0 |
| The log, checkpoints and merges | 7,960 | 1,240 | 130 |
| Disk completions, mostly the start | 2,120 | 2,330 | 1,710 |
| Everything else | 2,750 | 2,320 | 1,070 |

1. **Every key is looked up twice,** by the prefetch and by the execution, and the row cache lies between them. The prefetch could hand its
   values to the execution. A create also reads its directory twice.
2. **A create writes five records and reads six.** The inode count and the next number could stay in the leader's memory, and the count and a
   hot directory could be written once per range. That needs a range to be atomic, which it is not for the checker.
3. **Two reader threads** are all that the eight threads of `fsync-freeze.toml` leave. `readdir`, traverses and reads that name a
   predecessor still run on the core thread.
4. **Mutations are prefetched on the core thread again.** A reader could also look up their keys in the runs, which no mutation changes.
5. **Extended attributes are still in the inode's record.** Only calls that change the inode or ask for them decode them now, but a create
   copies those of its directory.

The simulator passes single requests, so only the replica's tests and real runs reach the undecoded backlog. Its CPU costs are still those of `122832d0`.
