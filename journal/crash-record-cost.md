# The cost of simulated drives and crash records

## The problem

At ten times the customer's load the agent took 7 of the 75 µs of CPU time per operation, where 40 are available. Its cost follows the bytes that
the replicas write: each is applied to an image, spilled, hashed, compressed into the next crash record, and read again by the replay.

A profile of two shards at 100,000 operations/s gave 240 bytes of records per operation. Zstandard took about a third of the agent's time, and the
rest was spread over copies, page faults and checksums.

## Compression

One record of 43 MB, on one core of a busy machine, with each library's own benchmark:

| Codec | Ratio | Compression, MB/s | Decompression, MB/s |
|---|---:|---:|---:|
| Zstandard 1 | 2.48 | 270 | 860 |
| Zstandard -1 | 2.27 | 340 | 1,010 |
| Zstandard -3 | 2.06 | 400 | 1,510 |
| Zstandard -7 | 1.75 | 610 | 1,670 |
| LZ4 | 1.96 | 610 | 4,110 |

Zstandard's negative levels would have kept the format, but LZ4 is better than all of them in speed at the same size. So version 3 of the record
uses LZ4. Records grow by a quarter or more until a run is packed, which still uses Zstandard. No compression at all was not tried: the page cache
costs about 1 ns for each new byte, which is what LZ4 and half the bytes cost.

## Copies

- A chunk that is wholly in memory is hashed, compared and spilled where it is, without a zeroed buffer and a copy.
- A write past the end of a chunk's data no longer zeroes the bytes that it then overwrites.
- A chunk that had only moved to the spill file looked changed, so each record read and compared up to 32 MiB twice for nothing. Equal hashes now skip it.

Together with LZ4, these took the agent from 4.0 to 3.4 µs per operation in one pair of runs, bulk load and final scan included, while the machine became
busier: the unchanged servers went from 18 to 26 µs. They were not measured separately.

## What remains

Page faults for new chunks and for the page cache, LZ4 itself, and two copies on the way from the ring to the model. Fewer written bytes reduce all of them.
