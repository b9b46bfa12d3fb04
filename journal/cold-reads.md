# Reads of a cold leader

## The problem

With 3 billion files a replica has 11.8 GB of tables, and at ten times the customer's load a leader lasts about three seconds. On four-core
machines its main thread was saturated at 13,000 to 24,000 operations/s while the other cores idled ([time-tables.md](time-tables.md)).

One shard with 90 million files and `disk.cold_cache` reproduces that on four cores, at 40,000 operations/s with six power losses. At `e45b56b8`
its median request took 102 to 128 ms. Profiles of that run and of the real machines agreed:

| Cost | Finding |
|---|---|
| 64 reader threads | 5.5 of the servers' 18.6 CPU seconds. Each read woke a thread, notified the device and woke the main thread. |
| First touches of pages | 15 to 20% of a real leader's main thread, and half of its reader threads. The hosts take back free memory, so each new page of the heap or the page cache is a fault in the host. |
| Handling a block | The main thread allocated the buffer, verified the checksum, and copied the block into the cache. Each miss also passed all reads in flight to look for a write. |
| Searches | A cold lookup ran four times, and searched the runs eight times. See [leader-batches.md](leader-batches.md). |
| Listings | A miss read eight blocks of every run, even for a directory with four entries. |

## Reading less

Most misses cannot be avoided. By an estimate from the Zipf distribution, 40% of a leader's operations are its first in their directory, and a full
cache of 384 MiB would still miss 33%. So we built neither a larger cache nor followers that read what their leader reads. The indexes
were already loaded at the start.

What did read less is the filter's *group*: the first nine bytes of a key. A scan of one directory skips the runs without it, and its read-ahead
ends with its range. The groups are in the stored filter, so they also work for tables that are not resident.

## Options for the reads

| Option | Finding |
|---|---|
| `io_uring` on the main thread | Not built. The kernel takes about 11 µs to start and finish a read, which is more than a request. |
| One thread with `RWF_NOWAIT` and then blocking reads | Not built. One stalled read would block all others. |
| **One thread with `io_uring`** | Chosen. It allocates the buffers, which the cache keeps without a copy, so the faults of a growing cache leave the main thread too. |
| Blocks of 4 KiB | Not built. They halve the checksum and the copy, but each start would load 130 MB of indexes. |

With the first changes the local run's median was 2.6 to 3.2 ms. The servers' CPU time did not fall, because a leader without a backlog handles
smaller batches. The reading threads took 4.7 s instead of 5.5. That machine was busy, so these figures only show the direction.

## The page cache

Buffered reads keep a block for the next process, which halves the reads of the disk. But each takes three new pages. The compromise is to read
a block directly into a reused buffer, unless it is cached or this process has read it before.

On the local machine both cost the same CPU time, and direct reads doubled the disk's reads from 0.2 to 0.42 per operation. The result on real
machines was different. Two shards of 187 million files were offered 100,000 operations/s with faults, in this order:

| | `e45b56b8` | Buffered | Direct at first | Buffered |
|---|---|---|---|---|
| Operations/s | 48,400 | 71,700 | 92,900 | 88,600 |
| p99 without outages, s | | 7.9 | 5.3 | 5.4 |
| Servers' CPU time, s | | 67.5 | 59.5 | 65.5 |
| CPU time of the reading threads in 10 s, s | | 13.1 | 6.3 | 10.5 |
| Cores waiting for the disk, % | | 4 | 14 | 4 |

The last three ran `572d021f`, which also has the leader's lookup batches and its batch interval. So the gain over the first column is not the store's alone.
The rates of the two buffered runs differ by more than the direct one gains. We chose it for the CPU time, which would limit a single thread first.

## What stands in the way

The main thread is still saturated, at 20 µs per operation, and the hottest shard needs 5. No item of its profile exceeds 7%.

1. **Cold reads execute on the main thread.** Only readers that wait for their own blocks can give the missing factor.
2. **Checksums take 5 to 7% of it.** The reading thread has each block in its CPU cache, but a read command names neither the block's bounds nor its seed.
3. **A lookup needs three blocks:** the directory's inode, the entry and the file's inode. The directories' inodes are 180 MB, and a quarter of the reads.
4. **The slowest disks serve 21,000 reads/s,** which is less than an average leader needs.

## With readers, on three shards

The question for nine four-core servers: what does a saturated cold leader spend its time on, now that readers execute its cached reads?

`8cea658c` ran a scaled `nightly-10x.toml` with 562 million files and seed 41, and served 106,000 of 150,000 operations/s. The main threads needed about 18 µs per operation. A profile with call graphs on one machine had the same shape:

| Work of the main thread | Share, % | Could leave it, % |
|---|---:|---:|
| Searching again and running the requests that a block has woken | 18 | 11 |
| Completions of reads; of that, checksums | 15; 5 | 5 |
| Submitting reads and evicting blocks | 7 | 0 |
| First touches of pages, within all rows | 6; on the nine servers 12 | All, if every follower took a leader's memory in advance |

**We built none of these.** Together they would give a factor of 1.3 to 1.4, and a leader must drain a backlog at three times its present rate. At that rate it would also read 80,000 blocks/s,
which is all that the median disk can do. The missing factor is in the followers, whose cores and disks are almost idle. Reads on followers need a lock table there, a rule in the checker and routing by load in the client.
