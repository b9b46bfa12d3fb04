# The link between a server and its simulated disk

The cache must outlive the server process, so the agent owns it. The first link (7efe54b) sent every command
over a Unix socket. One log commit then woke the host three times and the server twice, and a round trip
cost 20 to 60 µs of CPU on our virtual machine, far more than the model's own work.

Moving only the payloads to shared memory would keep every wakeup. What saves them is completing a command
in the server's process once it is in a ring that the host reads later.

| Option | Completes without the host |
|---|---|
| Socket | Nothing |
| Ring for writes | Writes, and reads of the unchanged base |
| Ring for writes and flushes | Also flushes, on a timer in the server's end of the link |

CPU time of both ends in µs for each operation, from `examples/link_cost.rs`: three alternating runs on a
shared 32-core AMD EPYC machine at a load average of 50 to 110.

| Pattern | Socket | Ring for writes | Ring for both |
|---|---|---|---|
| 1 KiB write, then flush | 41, 41, 49 | 22, 21, 22 | 11, 10, 10 |
| 256 KiB write, then flush | 218, 232, 241 | 142, 141, 184 | 253, 146, 191 |
| Log write at 1,400/s, with the pacing timer | 147, 113, 67 | 114, 46, 84 | 57, 52, 79 |
| 4 KiB base read, one at a time | 30, 26, 24 | 4, 3, 4 | 4, 3, 4 |
| Cold 4 KiB base read, 32 at a time | 54, 41, 56 | 24, 15, 26 | 32, 18, 18 |

The gain in a whole run is much smaller, and on that machine within the noise. The embedded campaign at 15,000
operations/s (dev profile, seeds 1 to 3) used 173, 155 and 174 µs for each operation with the socket, and 154, 180
and 156 µs with the ring. The part outside the servers fell from 85, 75 and 86 µs to 70, 74 and 72 µs.

An idle machine shows the gain clearly. A nightly shortened to 94 failovers (`6cf8b07`, release build, seed 1, alternating)
used 231, 235 and 228 µs with every command on the socket, and 172, 189 and 195 µs with the ring. The healthy p50 was
4.6 to 4.9 ms with both, and the stall p50 268 ms against 263 to 266.

We kept the ring for both; 1876a17 replaced the socket-only link. The socket still carries commands during
a fault, FUA writes, batches that do not fit and reads of changed data.

One fault keeps a lease, for writes only: the wait for a large window of pending writes, until 512 are missing.
[scale-failures.md](scale-failures.md) has the reason.

## Why the cut is still exact

A power loss must need no cooperation from the server, and no flush may complete after it. The server publishes
with a compare-and-swap on a word that also holds a lease number, and delivers a completion only if that succeeds.
The host revokes the lease with one atomic addition and then reads the ring. So each completion is either in the
trace or never delivered, wherever the server was stopped. A test races revocations and power losses against a
running writer.

One loss of coverage: without a fault, a write is in flight only for its own batch. A flush in that batch still
does not cover it, but longer overlaps occur only in the simulator and under faults.

## What remains

Reads of changed data take a round trip, and the host serves them one at a time, so a cold read of the spill file
delays that disk's other socket commands.
