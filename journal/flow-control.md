# Flow control

At 16b26a0 the nightly collapsed on 8 cores, with hundreds of thousands of timeouts. The client's limits applied to each process,
so they vanished with separate clients, and only the campaign load shed ([overload.md](overload.md)). An admission queue and
credits replaced them; [limits.md](../docs/limits.md#flow-control) states the rules.

Real runs used AMD EPYC VMs, seed 1, one run per figure. **Their speed varies:** one loop of additions took 0.3 to 1.6 s on cores
of the same model. Runs on different VMs therefore compare only roughly.

## Three designs

Simulator, one shard with `cpu.slowdown = 5`, which serves about 6,400 operations/s, 20 client processes, seeds 1 to 3. The
campaigns are those of `crates/testing/sim/tests/overload.rs`. The simulator's costs approximate profiles of real runs.

*Shedding* refuses each request that has queued for 100 ms, and has no credits. It is the commit "Shed by queue delay alone, for
comparison with credits", which the next one removes.

| Design | Offered per second | Share of the peak served | Timeouts | Spurious elections | Recovery, s |
|---|---|---|---|---|---|
| Heuristics (ff89628) | 13,000 | 72, 78, 75% | 0 | 2, 2, 2 | 3.5, 5.2, 5.2 |
| Shedding | 13,000 | 11, 15, 9% | 0, 0, 99,580 | 0, 0, 2 | 4.2, 3.7, 0.9 |
| **Credits** (4e5fc22) | 13,000 | 100% | 0 | 0, 0, 1 | 2.5, 1.7, 2.2 |
| Heuristics | 35,000 | 83, 73, 73% | 0 | 2, 2, 2 | none, 3.7, 3.2 |
| Shedding | 35,000 | 14, 14, 15% | 261,000 to 270,000 | 1, 3, 2 | 5.7, 3.2, none |
| **Credits** | 35,000 | 100% | 0 | 0, 0, 1 | 3.5, 3.7, 3.5 |

A refusal costs a server a receive and a send, which is most of the cost of a read. So shedding spends the capacity on refusals.
After a 5 s outage at 56% of the capacity it did not recover at all: 54,000 to 68,000 of 90,000 operations timed out, against none
with the other two designs.

With 1,000 client processes at 35,000/s, credits serve 93 to 98% without a timeout, but recover in 5.0 s, 6.2 s, and not within
7 s. That misses the target of 5 s. Neither other design finished that simulation in a minute.

## What credits alone did not fix

| Change | Before | After |
|---|---|---|
| Credits alone | The nightly on 8 cores had 358,000 operations pending after 47 s, and rising | About 200,000, steady; 47,000 and 56,000 served per second, 374 and 305 spurious elections |
| A leader with a standing queue waits 30 s before it hands over as slow | 25 and 26 elections in the scaled `machine-overload` | 0 and 0. Batching and path searches changed at the same time. |
| An acknowledgement returns the credit | In the simulator, a lookup waited 5 s unsent while its process got almost no result | Not measured alone |
| Sessions index their operations by shard and by retry time | Two scans of all pending operations took 12% of a saturated machine | They are absent from the profile |
| The checker pauses | It took 13% despite its low priority, probably because the kernel schedules sessions as groups | 2.5%, in a prototype |
| New requests pass the backlog of an outage | Healthy p99 of 243 ms in a simulation of four shards with 14 outages; 65 ms at ff89628 | 57 ms |
| The same, with late starts for processes with less than one credit | 1,996 unanswered reads at the new leader with one client process, 1,820 with 1,000 | 423 and 696 |

Three rules against false refusals came from failures:

- After an outage, one of 20 equal clients got about a third of its share for 2.5 s, because doubling amplifies early differences and the
  additive term needs many round trips. Its backlog grew, and 63 operations were refused. The limit now waits for the drain.
- Six short outages in a row caused 149 refusals, and replies that were 2 s late about 440. The limit now applies only while the
  leader grants less than 50%.
- A refusal as overloaded carried a positive grant, so credits grew while the log was full. Shrinking them instead would have blocked
  reads behind the refused mutations, so reads may use those credits.

**The code did not shrink.** The files concerned have 1,300 lines without comments and tests, against 1,026 at 16b26a0, and
33 constants in both. These counts include unrelated changes to the same files.

## The nightly on 8 cores

Ten VMs ran the unchanged campaign at once, shortly before 366082a. **Five passed,** so the target of ten is missed.

| VMs | Verdict | Load offered | Timeouts | Spurious elections |
|---|---|---|---|---|
| 5 | Pass in 118 to 154 s | At least 99% | 0 | 0 to 2 |
| 3 | `inconclusive` | 95.9 to 97.6% | 0 | 0 to 4 |
| 2 | `inconclusive` | 79 and 85% | 4 and 0 | Not noted |

The profile of a saturated machine is flat, and 16% of it is `sendto`. What is missing there is capacity. The few timeouts that we
traced under overload were nearly all transactions that met three or more failovers in a row.

### Ten more VMs

At c1fe9f84, built with mutants, ten 8-core VMs ran the unchanged nightly with seeds 1 to 10. **Four passed.** No run had a timeout.

| VMs | Load offered | Refused | Dropped by late load processes | CPU, s | Spurious elections |
|---|---|---|---|---|---|
| 3 | 99.9% | 0 | 4,700 to 8,400 | 839 to 901 | 0 to 1 |
| 1 | 99% | 30,000 | 55,000 | 1,118 | 1 |
| 6 | 87.8 to 96.2% | 121,000 to 185,000 | 207,000 to 1,068,000 | 1,040 to 1,164 | 0 to 4 |

Most of the missing load was never submitted. Each of the six load processes needs a third of a core, and with 30 runnable threads it gets a quarter.

## The whole machine

`machine-overload.toml` on 8 cores, with 12 shards and 3,000 clients. No run had a timeout.

| Multiple of the peak | Share served | Recovery, s | Spurious elections |
|---|---|---|---|
| 70,000/s, where the peaks were 108,000 to 137,000 | No refusal | | 0 |
| 1.6, 1.7 | 100% | 2.7, 2.5 | 0 |
| 3.6, 3.9 | 100% | 3.1, 4.0 | 1, 0 |
| 4.6 | 92% | 3.7 | 0 |
| 2.1, 5.0 (before 8ef1b8b) | 92, 90% | 3.4, 4.2 | 0 |
| 6.4 (earlier still) | 82% | 3.9 | 0 |

**The unchanged campaign on 32 cores misses:** at 4e5fc22 it served 75.5% and did not recover, without a timeout or an election. The
load processes share the cores, and generate and record 2 million arrivals per second, which is the likely cause.

## Isolated clients

A shortened nightly with `connections = "isolated"` passed on 32 cores at 4e5fc22, at 343 µs per operation, with a healthy p99 of 2 s.

**On separate machines it is `inconclusive`:** 48 two-core servers, 16 four-core load machines, TLS and an MTU of 1,500 gave 96.4% of the
load and 57,345 timeouts. A sampled load process, with 250 clients, used its whole core, and TLS handshakes led its profile. A
second attempt with 46 load agents did not start, because of the bug that "Send the hello of a TLS connection in a short record" fixes.

## The rename storm

`long-rename-storm.toml` on 48 two-core servers and 12 load machines. **No run passed.** Its first 40 s had no timeout or refusal in the simulator.

| Transactions | `conflict_percent` | Result |
|---|---|---|
| In shard order | 3 | Stopped twice within 100 s, with 200,000 to 290,000 operations pending |
| In shard order | 0.3 | About 50,000 pending for 200 s, then 225,000; stopped at 290 s |
| Contended shards decide (0b4465a) | 0.3 | About 30,000 pending for 180 s, then up to 131,000. `liveness` violation at 340 s, with 2,054 timeouts and 51 spurious elections. |

At 3%, each of the two shared names of the hottest directory gets about 90 renames per second, by estimate, which is more than one lock serves
on this network. The renames in its queue hold locks on other hot directories, where a waiting `setattr` or `readdir` then stops all later
renames. The shipped campaign therefore has 0.3%. The last design was not run with 3%.

In the last run, 48 of the elections were handovers of slow leaders. In the six that we read, the median disk read took 34 to 273 ms, while
the other latencies were normal. Our reading is that the data outgrows the cache after three minutes, that only leaders read much, and
that each handover starts with a cold cache. It is not confirmed, and neither is why those reads are slow.
