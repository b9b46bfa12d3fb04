# Loading and verifying 187.5 million files

With 3 billion files, the nightly spent 154 s on the bulk load and 791 s on the final scan. The load ran on one thread. The scan
sent every record through the server's only thread, its block cache and a socket, and decoded it twice. The machines write
240 MB/s, so a replica of 12 GB needs 50 s for the load, and about as long to be read back.

| Option for the scan | Assessment |
|---|---|
| Digests of key ranges, computed by the server | One thread cannot reach the disk's speed. A nightly also changes records all over the key space, so most ranges would differ and need a second pass. Not built. |
| Recover a copy of the disk, and apply its log | It would verify the log, not what the running server has applied. Not built. |
| Let the server checkpoint, and read that checkpoint beside it | Chosen. The agent reads sections of 262,144 records on all cores, and compares stored bytes with generated ones. |

The same sections divide the load. Each thread builds tables with their own ids, and one thread assigns their locations in key
order, so the image does not depend on the number of threads. Crash records rely on that, since they name a base by its digest.

`measure_load 8000000` on one thread of an overloaded 32-core machine, one run each:

| Version | Loaded files/s | Verified files/s |
|---|---|---|
| Sections, generated as `NamespaceRecord`s; built without link-time optimization | 1.24 million | 1.19 million |
| Entries generated into a reused key, with each date formatted once; with link-time optimization | 2.18 million | 2.36 million |

The two changes of the second row were not measured apart. At that rate four cores outrun the disk, so we stopped there.

Two shards of 187.5 million files on six four-core servers and six two-core load machines, with 4,000 clients, 10,000
operations/s and 24 faults, at commit 078bd80 with seed 1:

| Page cache | Connections | Load | Scan | Healthy p99 | Slowest operation | Verdict |
|---|---|---|---|---|---|---|
| Cold | Per client | 51.5 s | 37 s | 627 ms | Timed out after 20 s | `inconclusive`: 4.7% of the load was refused |
| Warm | Per client | 0.5 s, reused | 22 s | 140 ms | 9.1 s | `pass` |
| Cold | Shared | 4.2 s, reused | 34 s | 346 ms | 16.8 s | `pass` |

In the first run, the one server that we watched read 14 to 20 MB/s and was 70% idle. So neither its device nor its CPU was the limit.

## The nightly with 3 billion files

One set of 48 four-core servers and 48 two-core load machines, with `namespace.seed = 1`. No run broke a safety promise, and none passed.

| Build | Seed | Page cache | Load, scan, total | Timeouts | Stall p50 | Verdict |
|---|---|---|---|---|---|---|
| b00d032 | 1 | Cold | 82 s, 87 s, 285 s | 39,844 | 341 ms | `inconclusive` |
| b00d032 | 2 | Cold | 6 s, 69 s, 186 s | 18,569 | 337 ms | `inconclusive` |
| Experiment 1 | 1 | Cold | Ended after 230 failovers | 13,072 | 399 ms | `liveness` violation on shard 0 |
| Experiment 1 | 1 | Warm | 1 s, 51 s, 160 s | 579 | 327 ms | `inconclusive` |
| Experiment 2 | 1 | Warm | 1 s, 50 s, 155 s | 1,397 | 303 ms | `inconclusive` |
| Experiment 2 | 1 | Cold | Ended after 288 failovers | 31,084 | 329 ms | `liveness` violation on shard 0 |

In the histories of three load machines of the first run, nearly all timeouts were on shard 0, which has the most popular
directory. Its median lookup took 0.5 to 5.8 s in every interval of the run. One of its three machines lost 26% of its CPU
time to its host, and handed over the leadership three times.

The devices were not the limit: they served up to 1,900 reads/s, in 0.1 to 1.4 ms each. The thread of a busy leader was running
in nearly every sample. In the third run, shard 0's leader sent at most 17,600 successful replies a second, and lost its
leadership every few seconds. Most of its successors then refused tens of thousands of resent requests in their first second, one of them 116,000.
Each also had to accept 4,000 TLS connections. So the shard's capacity between failovers is below its load.

- Experiment 1 sent the 32 reads after a page cache miss straight to the reader threads, since a non-blocking read that misses
  still submits the device read on the event loop. It showed no gain, and was not kept.
- Experiment 2 resumed one session of a backlog per step instead of four, and five times more slowly during refusals. The warm
  run's p99 latency fell from 8.4 s to 6.4 s, but its timeouts did not. It was not kept.

Release 0.1.0 had passed this campaign with a warm page cache on other machines. On this set, with seed 1 and a warm cache, its
load took 147 s, and its clients recorded 893 timeouts and about 46,000 refused operations. We stopped it before its scan. So these
machines are too slow for both versions.

[A later profile](cold-failover.md) found the causes, and the run now passes.

## The disks were not the limit

`dd` with `O_DIRECT` reads 1.1 to 2.6 GB/s on these machines, and writes 0.8 to 2.6 GB/s. The 240 MB/s above were the speed at
which one thread grows the page cache, and the load left a third of the cores idle. The roofline of both phases is therefore
the CPU: about 100 s of it for 375 million records, or 25 s on four cores.

| Change | Before | After |
|---|---|---|
| The load hashes what it writes, and for a cold cache evicts its pages every 32 MiB | 42 to 52 s on six machines; 82 s on 48 | 27 s on 48 others |
| The scan generates 512 expected records at a time, instead of 262,144 | 41 s | 42 s |

The second change only saves memory. In the scan's profile, copying from the page cache takes 17%, generating and encoding the
expected records about 30%, and no other function more than 7%. The slowest of 48 machines needs 60 s.

On one 32-core machine, the nightly with 300 million files takes 115 s, or 30 s more than with 10 million; the target was 20. The load
takes 12 s and the scan 15 s. The scan verifies 900 million files, which at 2.4 million a second on each core needs 12 s. The three
replicas of a shard could share their expected records there; that was not built.

## Digests of the generator's tables

After a nightly on 3 billion files, nearly every record is still in a table of the bulk load. The changes are spread over all keys,
which had ruled out digests of key ranges, but they are in newer runs. So the oldest run can be verified apart from them.

| Option | Assessment |
|---|---|
| Digest the decoded records of each section | It saves only the generation, about 30% of the profile. Not built. |
| Digest the encoded tables of each section as the generator builds them; look up the newer runs' records one by one | Chosen. |

`RAYON_NUM_THREADS=1 measure_load 8000000`, in memory, on a busy machine and without link-time optimization, one run: 2.9 million
files/s decoded, 53 million by digest. That is 3.3 GB/s on one core, which exceeds the disks.

A digest of encoded bytes cannot show that the encoder wrote the wrong bytes. One section in 32 is therefore still decoded, and so is
every section that has been compacted, copied by a snapshot or loaded by another process without a description.

## Digests instead of records

The load now keeps a digest of each section's tables. The scan reads every table and compares it with that digest, and decodes only
the newer runs and one section in 32. These are all the runs with 3 billion files and a cold cache, on 48 servers.

| Build | Cores per server | Seed | Load; faults; scan; replay; total, s | Healthy p50; p99, ms | Slowest; net of outages, s | CPU, s; in servers |
|---|---|---|---|---|---|---|
| `ff89628`, 16 load machines | 2 | 1 | 44; `inconclusive` with 22,213 timeouts | 53; 7,012 | 20; 19 | |
| The same, reused images, 60 faults | 2 | 2 | 1; 16; 14; none; 32 | 38; 2,458 | 7.8; 7.1 | |
| `4e5fc22`, 24 load machines | 4 | 2 | 25; 89; 9; 21; **145** | 13; 92 | 9.4; 3.2 | 5,259; 1,244 |
| `4e5fc22`, 24 load machines | 2 | 2 | 43; 96; 10; 20; **169** | 46; 918 | 18.5; 9.2 | 4,858; 1,061 |

The scan fell from 70 s to 9 s, in which a server reads 1.6 to 1.8 GB/s. That is the speed of these disks, so the roofline is 7 s.
Two-core servers meet their target of 195 s. `4e5fc22` also has longer batches and credits, whose gains were not separated here.

Four-core servers miss 130 s because of a step that `16b26a0` lacks: the agents now replay every crash record. The replay hashes
the 12 GB base, and read only 0.6 GB/s while it grew the page cache. It now drops the pages that it has read, as the scan does. We
estimate 8 s for it and 132 s in all, but did not repeat the run. Trusting the load's checksum would save those 8 s, but would no
longer show that the files alone suffice for a replay.

In the load's profile, generating and encoding the records is about two thirds of the time. Two attempts gained less than the noise
of a busy machine. In million files a second on one thread, with `measure_load 6000000`:

| Variant | Four runs |
|---|---|
| Before | 2.9, 3.2, 3.8, 5.2 |
| Inodes are encoded without their empty fields; kept | 3.1, 3.3, 3.5, 5.7 |
| Also overlapping copies for varints, and fewer divisions for dates; not kept | 2.7, 2.9, 4.2, 5.4 |

The healthy p99 of 50 ms and the net latency of 2 s are missed. On one two-core server, the server's threads took 12% of the machine,
its reader threads 6%, and the network tunnel 14%. [speed-targets.md](speed-targets.md) measures
warm followers, and the scan and the replay by themselves.
