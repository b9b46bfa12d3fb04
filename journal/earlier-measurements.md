# Earlier measurements

These runs of release 0.1.0 describe settings that no longer exist, or repeat a figure of
[the performance page](../docs/performance.md) under other conditions.

## The nightly on busy machines

Seeds 8001 to 8020 pass in a row on a busier VM, in 89 to 101 s and at 156 to 189 µs per operation (`journal/acceptance.md`).

With `--set namespace.files=100000000`, seed 7021 passes on a busy VM in 127 s. Its stall is p50 287 ms and p99
363 ms, against 283 to 284 and 346 to 368 ms in the three runs before it, with 10 million files.

At a load average of 25 to 81, twelve runs with process kills gave a stall of p50 27 to 63 ms, against 20 to 21 ms
on an idle machine.

## Scaling out with linger

`campaigns/scale-out.toml`, scaled to the number of shards, on one-core machines and an eight-core
controller. Linger was a fixed batching delay: `request_ms`, `reply_ms` and `peer_ms`.

| Machines | Shards | Linger | Seed | Operations/s | Per server | Healthy p50 | Stall p50 | Failovers | To `pass` |
|---|---|---|---|---|---|---|---|---|---|
| 48 + 15 | 16 | none | 1 | 62,400 | 1,300 | | 378 ms | 25 | |
| 48 + 15 | 16 | 160, 35, 10 | 1 | 62,400 | 1,300 | 129 ms | 389 ms | 25 | 25 s |
| 192 + 67 | 64 | 160, 35, 15 | 1 | 249,500 | 1,299 | 155 ms | 576 ms | 100 | 37 s |
| 192 + 67 | 64 | 40, 10, 4 | 2 | 250,000 | 1,302 | 76 ms | 392 ms | 100 | 37 s |
| 192 + 58 | 64 | none | 1 | 62,700 | 327 | 10 ms | 363 ms | 100 | 31 s |

The machines are servers plus load machines, and the rates are the offered load, not a peak. Such a machine handles 4,000
to 9,000 packets per second, and an unbatched operation takes three. So 64 shards reach the full rate **only with linger**,
which causes most of that latency; without it, an earlier build timed out at 125,000/s.

**1,000 machines do not pass.** With 976 to 984 of those VMs, a quarter of the rate and a build that allowed a linger of
800, 35 and 20 ms, three runs kept up with the load through 390 to 400 failovers and broke no safety promise. But some operations timed out in
each, so the verdict was a `liveness` violation, without a final scan. The likely cause is links that the network lost between single machines,
which the service did not route around. At 1,000,000 operations/s the cluster fell
10 million operations behind. `journal/real-machines.md` has the details.

## Minimization

`abort-on-timeout` took 5.5 s from seed 0 in a release build. From another first seed it took 82 s, in a dev build at
a load average of 80.
