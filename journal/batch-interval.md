# Batches only when CPU time is short

## The problem

Under sparse traffic a server read its clients every 9 ms, also with idle cores. [That halved the CPU time](half-the-cores.md), for a goal of six cores that was
since withdrawn. It also set the nightly's median, and gave 200 light clients 6 ms per `getattr`.

## The choice

The interval starts at zero, and follows the fraction of its time for which the thread waits for a core. The number of wakeups is inversely proportional to the
interval, so each sample of 50 ms multiplies it by the square root of that fraction over its target. The poller of isolated clients uses the same
interval instead of a fixed 1 ms.

The full nightly ran on 32 idle AMD EPYC cores with seeds 101 to 103, alternating. The second row also has the versioned memtable.

| Build | Healthy p50; p99, ms | Stall p50, ms | CPU, s |
|---|---|---|---|
| `122832d0` | 8.1, 8.0, 7.9; 31, 29, 29 | 138, 134, 133 | 853, 787, 758 |
| `e1e03ad7`: a target of 15% | 0.8, 0.7, 0.8; 18, 17, 16 | 142, 139, 140 | 1,709, 1,661, 1,678 |

With one target, nothing is batched until the machine is nearly full. The first millisecond of an interval saves the most, so the target now rises from 3% at
an interval of zero to 20% at 9 ms.

That gained little. A nightly of 88 failovers used 323 to 333 s of CPU time, against 349 to 354 s with the single target and 145 to 185 s at `122832d0`, and its
healthy p50 rose from 0.7 to between 1.1 and 1.4 ms. The two ran on different VMs, and the later build had other changes. At 640,000 operations/s it did halve the
[load's time in the kernel](client-batches.md#what-each-step-gained). A minimum interval would save more, but would delay calls on a machine with idle cores.

With the rising target, 200 light clients get a p50 of 1.5 ms instead of 6.2, and the full nightly passes on 8 cores in 99.5 s, with a healthy p50 of 26 ms. Each is one run.

## The server's own work counts too

Waits for a core show only that the machine is full. Until then each leader woke for each request, and so filled it. A server's interval now also follows the
fraction *b* of the time for which its thread works: that counts as a wait of 1.2 *b*², up to 19.5%. The same feedback then gives no interval below 15%, 1 ms at 20%, and 8.7 ms from 41% on.

| Weight | Healthy p50 of the nightly's first 4 s on 32 cores, ms |
|---|---|
| *b* / 3, at most 15% | 3.4, 3.4 |
| *b* / 4 + *b*² / 2 | 3.6, 3.6 |

A third pair ran while the host took a tenth of the cores or more, and had 7.0 and 6.4 ms. These seconds include the loading of tables and sessions, so a whole nightly may be faster. Both exceed the limit of 3 ms, which is why
the final weight is lower for a lightly loaded thread.

An iteration used to end after 256 units of cost, which is 133 requests of the mix, and each one has its own append, read round and packets. A batch for which the server has waited now takes one iteration.

Datagrams are received and sent with `recvmmsg` and `sendmmsg`. That saves only the entries into the kernel, and was not timed. Segmentation offload needs several datagrams for
one port, and each client of the nightly has its own.

## The delays that remain

- `epoll` rounds a timeout up to a millisecond. A load process without input therefore submits an arrival up to that late, which counts as latency.
- A [large cluster](../docs/spec/routing.md#large-clusters) paces its writes whatever the load, because packets limit it and not cores.
