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
