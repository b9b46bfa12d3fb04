# Flow control

At 16b26a0 the nightly collapsed on 8 cores, with hundreds of thousands of timeouts. The client's limits applied to each process,
so they vanished with separate clients, and only the campaign load shed ([overload.md](overload.md)). An admission queue and
credits replaced them; [limits.md](../docs/spec/limits.md#flow-control) states the rules.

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
33 constants in both. These counts include unrelated changes to the same files. At 8e0acfee there are 1,310 lines and 33 constants, in `credits`,
`backlog_window`, `leader`, `transmit`, `credit`, `server_core/mod`, `admission`, `request_tracker`, `announcer` and `datagram_reader`. One threshold was deleted,
and one backoff added. Deleting all rules for refusals and the backlog window would save an estimated 150 lines, and each of them has a test that needs it.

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

That suggested more load processes, which was wrong. Four VMs each ran five variants of a nightly with a fifth of the faults and 100,000
operations/s, in rotated order, with seed 1. The cells are the load offered, in percent. VM C was disturbed, and D had spare capacity.

| Longest batch; load processes | A | B | C | D | Healthy p50 on D, ms |
|---|---|---|---|---|---|
| 32 ms; 7 | 91.8 | 94.6 | 78.3 | 99.8 | 30 |
| 32 ms; 12 | 91.0 | 91.5 | 92.3 | 100 | 40 |
| 64 ms; 7 | 95.7 | 90.7 | 61.5 | 99.7 | 48 |
| 64 ms; 12 | 95.9 | 90.0 | 87.6 | 100 | 60 |
| **100 ms, with 8 polls of the peers instead of 4; 7** | 97.7 | 97.6 | 72.2 | 99.4 | 82 |

More processes only turn dropped arrivals into refusals. Longer batches gain 3 to 6 points on the two undisturbed saturated VMs, and cost latency there.

With them (8e0acfee, without mutants), **ten of ten VMs passed** the unchanged nightly, with seeds 1 to 10, in 105 to 184 s. They offered 99.6 to 100% and
used 702 to 1,133 CPU seconds. None had a timeout, two had one spurious election, and the slowest refused 7,325 operations. The healthy p50 was 39 to
199 ms. These were other VMs than before, so the gain is not all the code's. On them `overload-collapse.sh` passed four times of four, and
`small-machine-has-no-advice.sh` and `healthy-shard-refuses-after-outage.sh` three times of three.

**That commit had a bug:** the scaled `machine-overload` did not recover in two runs of two. Traffic was sampled every 50 ms, so with longer batches every
other sample was empty, and the interval stopped changing. A sample now lasts for one and a half batches.

With that fix (9916feb0), **only three of six other VMs passed** the nightly, with seeds 11 to 16, so the target is not met. Each first ran the quarter of
`machine-overload` as a full mesh, with seed 1. The failed nightlies were interrupted in their check after 200 s, so their counts of refusals and timeouts are lower bounds.

| Nightly | Load offered, at most | Timeouts | CPU, s | Overload: peak; multiple | Share served | Recovery, s | Spurious elections |
|---|---|---|---|---|---|---|---|
| Pass in 96 s | 99.9% | 0 | 635 | 185,000; 2.7 | 100% | 2.7 | 0 |
| Pass in 120 s | 99.8% | 0 | 797 | 131,000; 3.8 | 100% | 3.8 | 0 |
| Pass in 154 s | 99.9% | 0 | 966 | 116,000; 4.3 | 100% | 3.8 | 1 |
| `inconclusive` | 97.6% | 4 | 1,197 | 98,000; 5.1 | 100% | 4.1 | 0 |
| `inconclusive` | 97.4% | 101 | 1,200 | 136,000; 3.7 | 100% | none | 0 |
| `inconclusive` | 78.5% | 51 | 1,400 | 89,000; 5.6 | 96% | 4.5 | 0 |

Two of the three failures were on the VMs with the lowest peaks. The timeouts are new and were not traced. The two commits did not run on the same VMs,
so a regression by the fix is not excluded: peers are now polled every 12 ms throughout, which may prolong the transactions that meet several outages.

At 3c7e981c six of ten VMs passed (seeds 9012, 9014 to 9016, 9019 and 9020), with 726 to 934 CPU seconds. Seeds 9011, 9013, 9017 and 9018 needed 1,131 to 1,651
and had 73, 9, 3 and 1 timeouts. A shorter sampling interval in the client gained nothing on five VMs. At 01eba3db seven of ten passed; seeds 9022, 9025 and 9028 had
9, 0 and 3,132 timeouts, and 302,000, 72,000 and 526,000 refusals.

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

A quarter of the campaign (12 shards, 3,000 clients, 500,000/s) ran on 8-core VMs. As a full mesh at c1fe9f84 it served 89, 94, 98, 100 and
100% at 4.2 to 5.3 times the peak, with 2, 0, 3, 0 and 0 spurious elections. The full campaign uses relays, so the rows below force them. Each has
four VMs, seed 1, and no timeout. Two runs had an election; the one with a logged reason was the handover of a leader with slow disk reads.

| Variant | Multiple of the peak | Share served, % | Recovery, s |
|---|---|---|---|
| Unchanged | 3.0 to 5.8 | 82, 87, 90, 86 | 3.1 to 4.6 |
| A standing queue grows by 16 instead of 64 | 3.8 to 5.7 | 91, 80, 89, 87 | 2.9 to 3.9 |
| The limit stays for 3 s after a refusal | 3.7 to 5.2 | 98, 86, 77, 91 | 3.4 to 4.5 |
| No exemption for a leader with spare capacity | 3.0 to 4.8 | 82, 85, 94, 88 | 2.3 to 3.2 |
| 1,024 requests per iteration | 3.2 to 5.4 | 80, 94, 76, 82 | 3.8 to 4.7 |
| 13 load processes instead of 34 | 2.4 to 3.2 | 99, 91, 94, 90 | 3.8 to 4.3 |

No rule of flow control changes the share. A profile of the mesh has the load processes at 55% of the machine, and about half of that generates and
records arrivals: 4 µs for each, refused or not, spread over names, copies, encoding and compression. At five times the peak, the refused ones thus
take a fifth of the cores. The last row passes only because its processes drop a third of the arrivals, so it was not kept.

The unchanged campaign also ran once at 8e0acfee with its 144 servers on six four-core VMs and its load on 16 others. It served 100% of the peak at 10.4 times
that, but with 390 timeouts, two spurious elections and no recovery. Those servers were saturated by the baseline already, whose p99 was 2.8 s. The check was
interrupted.

### A queue in the kernel

`overload.toml` no longer recovered on 32 cores: its median under overload was 3.7 s, against 165 ms at 16b26a0. An iteration read at most 1,024 requests from
its UDP socket but could execute 2,048, so the backlog stood in the socket's buffer, and the admission queue looked empty. Reading up to 16,384 gave a median of 1.3 s and
a pass, with a recovery in 3.8 s (seed 902, one run). Requiring 0.4 s of unused grants before a limit grows gave 2.3 s and no recovery.

With the larger reads (01eba3db, on a faster host), the unchanged `machine-overload.toml` served 88.9% of its peak at 3.9 times that, and recovered in 4.9 s, without a
timeout or an election. That is one run with seed 901, and still below the 90% that it requires.

## Isolated clients

A shortened nightly with `connections = "isolated"` passed on 32 cores at 4e5fc22, at 343 µs per operation, with a healthy p99 of 2 s.

**On separate machines it is `inconclusive`:** 48 two-core servers, 16 four-core load machines, TLS and an MTU of 1,500 gave 96.4% of the
load and 57,345 timeouts. A sampled load process, with 250 clients, used its whole core, and TLS handshakes led its profile. A
second attempt with 46 load agents did not start, because of the bug that "Send the hello of a TLS connection in a short record" fixes.

### Handshakes and probes

The nightly restarts 648 servers, so 4,000 processes make 2.6 million handshakes. These changes were measured only together:

1. A session resumes at any server, with tickets under a key derived from the certificate's. That saves a signature and two verifications.
   rustls keeps eight tickets per name, so the handshake now starts only once TCP has connected.
2. The first cipher suite uses SHA-256 instead of SHA-384, which had been 2.3% of a profile.
3. Probes and path searches back off if the leader has many client processes. Each waiting process had sent an estimated 30 such messages per second of
   an outage. After 1, 2, 4 and 5 alone, a run on overloaded cores served 871 of 20,000 operations/s, with TCP sends leading its profile.
4. No ping goes to a restarted server, or with an overdue request.
5. A load process runs 100 isolated clients. With 250 it had used one core of four.

A quarter of the nightly (4 shards, 20,000/s, 4,000 clients, 51 failovers on two shards at a time) ran on 12 two-core servers and four four-core load
machines, with TLS, an MTU of 1,500 and seed 1, once each:

| Code | Verdict | Load offered | Refused | Timeouts | Stall p50 | Healthy p50; p99 |
|---|---|---|---|---|---|---|
| c1fe9f84 | `inconclusive` | 82.2% | 56,371 | 4 | 1,237 ms | 1.8 s; 14.7 s |
| With 1 to 5 | `pass` | 100% | 0 | 0 | 556 ms | 43 ms; 3.1 s |

**The whole nightly passes** with isolated clients at 8e0acfee: 48 four-core servers, 16 four-core load machines, TLS, an MTU of 1,500, seed 1, one run of 118 s.
It offered all its load without a refusal or a timeout. The stall p50 was 255 ms, and the healthy p50 17 ms. The healthy p99 of 4.1 s and the 18 spurious
elections were not traced. Two-core servers were tried only at a quarter of the size.

Not built: datagram sessions that outlast a restart would need no handshake, but would need their own protection against replays, and a large
reply would still need a connection.

## The rename storm

`long-rename-storm.toml` on 48 two-core servers and 12 load machines. **None of these runs passed;** [transaction-overload.md](transaction-overload.md)
has the causes and the later ones. Its first 40 s had no timeout or refusal in the simulator.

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
that each handover starts with a cold cache. That reading was wrong.

## Counting the code

This method was fixed before the simplification below. It covers the twelve layers of heuristics at 16b26a0 and whatever serves their purposes later.
It counts non-blank lines without comments and tests, and `const` items. A file without a list of items counts whole. An item counts whole in
each commit that has it. The only tunable fields are `max_pending_operations` and, at 16b26a0, `sheds_load`; they count as constants.

| Part | Files and items |
|---|---|
| Client | `backlog`, `congestion`, `retry_budget`, `credits`, `backlog_window`, `queue_limit`, `leader`, `transmit`, `protocol/credit`; of `shared`, `can_admit_operation`, `admit_operation`, `update_credits` and `start_term`; of `client_core`, `send_waiting_requests`, `resume_sessions`, `run_shared_work` and `handle_hint` |
| Server | `admission`, `request_tracker`, `latency`, `datagram_queue`, `datagram_reader`; of `server_core/mod`, `handle_input`, `next_deadline`, `admit_client_message`, `has_iteration_budget`, `execute_request`, `route_outputs` and `is_overdue`; of `searches`, `estimate_cost` and `execute_excess_batches`; of `announcer`, `send_hint`; the constants of these functions |
| Other layers | `lateness`, `schedule_lag`, `driver/datagrams`, `transport_selector`, `pacer`, `coalescing`, `budget`, `io_threads/policy`, `router`, `exchanges`, `fetch_window`; the relay delay of `layout`; `read_inputs` of `io_threads/worker`; the constants for a load process's pending operations, waiters, tasks per iteration and the three age thresholds |

The cells are lines; constants. **The target of fewer than at 16b26a0 is missed by both counts.**

| Commit | Client | Server | Other layers | Total | The earlier count |
|---|---|---|---|---|---|
| 16b26a0 | 664; 27 | 218; 9 | 667; 46 | 1,549; 82 | 1,026; 33 |
| 30b9d8e9 | 795; 23 | 368; 12 | 855; 55 | 2,018; 90 | 1,311; 33 |
| 62bf41ef | 803; 23 | 369; 12 | 859; 55 | 2,031; 90 | 1,320; 33 |

## Simplifications that failed

All figures from here on are simulated. The *small nightly* has 4 shards, 1,000 clients, 20,000 operations/s, 17 faults and `cpu.slowdown = 1`. The
*saturated nightly* has 4 shards, 200 clients, 4,000 operations/s, 89 faults and `cpu.slowdown = 14`. The other runs use the shard of "Three designs".

| Option | Result | At 30b9d8e9 |
|---|---|---|
| No backlog window | Small nightly, seed 1: healthy p99 of 165 ms | 93 ms |
| A random delay for each request of a backlog, at most a quarter of its age, instead of the window and late starts | Seeds 1 to 4: 91, 127, 118 and 159 ms | 93, 34, 40 and 37 ms |
| The same with four times the delay | Seeds 2 to 4: 68, 45 and 64 ms, but an overall p99 of 1.5 to 1.6 s | 1.2 to 1.3 s |
| One measure for both kinds of refusal: the oldest request's wait less outages, without a drain time | 4,083 refusals after a 5 s outage at 78% of the capacity, seed 1 | None |
| The same, with credits that grow with the client's queue | 1,351 refusals | None |
| One definition of an outage for both kinds of refusal | 54 refusals after a 3 s outage at 70% with 1,000 processes, in one of seeds 1 to 5 | None in that seed |

Seed 1 alone made the random delay look as good as the window. The rules against false refusals stay because clients get unequal shares while a backlog
drains: one had a latency of 310 ms, and later another had 30 ms. A likely cause is that a server drains its UDP socket but reads only 128 TCP messages per
iteration, and a client with a backlog uses TCP. That was not tested. Together these options would have saved well under 100 of the 469 lines.

## Recovery

A client kept the burst with which an overload began, so its backlog stood at a sixth of the timeout, which is 3.3 s. Three rules changed in 62bf41ef:

1. After a refusal, the limit is one second of results, without the burst.
2. A silence counts as an outage for the drain time only if it exceeds 0.4 s plus the leader's queue delay. With 1,000 processes, ordinary gaps between
   results had kept the limit off. With a gradual form of rule 1 alone, 20 processes recovered in 1.5 s, and 1,000 not within 8 s.
3. After a refusal, the limit of a sixth of the timeout includes outages. Without any such limit, 20 processes recovered in 2.0, 1.5 and 2.0 s.

| Run | Seeds | 30b9d8e9 | 62bf41ef |
|---|---|---|---|
| Recovery at 35,000/s with 20 processes, s | 1 to 3 | 3.5, 4.0, 3.5 | 1.5, 1.5, 2.2 |
| The same with 1,000 processes | 1 to 3 | None within 8 s | 1.5, none, 3.2; 1.5 for seeds 4 and 5 |
| The same at 13,000/s | 1 | None | None |
| Burst of renames: recovery; refusals | 1 | 13.0 s; 6,011 | 10.2 s; 12,167 |
| Saturated nightly: timeouts | 1 to 4 | 488, 620, 41, 921 | 564, 616, 41, 300 |
| Saturated nightly: refusals | 1 to 4 | 4,738, 4,791, 0, 9,130 | 9,536, 14,853, 0, 11,266 |

Seed 2 with 1,000 processes has an election, whose drain time probably keeps the limit off. At 13,000/s, the margin of 64 operations in each of 1,000 processes
is 10 s of work. A margin of 8 recovered in 2.5 s in a prototype, but the margin also keeps up to 64 callers that wait for their results from being refused.

**The timeouts of the saturated nightly remain.** Of 860 in a prototype, 622 were renames, unlinks, links, `mkdir` and `rmdir`, and 149 were reads that had reached
a leader within 4 s. The transactions that we read met several failovers after their first attempt, when a refusal is no longer possible. Seed 2 ends with a violation
of `liveness` at both commits: the same `getattr` times out although no fault affected it for 3.6 s. [woken-tasks.md](woken-tasks.md) has the cause.

The whole simulated nightly has the same latencies at both commits with seed 1, including a healthy p99 of 9.7 ms.

### A limit that falls by one per refusal

Rule 1 made one refusal cause many: a client with a backlog of over 2 s refused every operation until 1 s was left, even at half of the capacity. Each refusal now lowers the
limit by one, so the burst drains only while arrivals outnumber results. All rows include the fix of [woken tasks](woken-tasks.md).

| Variant | Saturated nightly, seeds 1, 2 and 4: refusals | Its timeouts | Recovery with 1,000 processes at 35,000/s; 13,000/s, seed 1 |
|---|---|---|---|
| Rules 1 to 3 | 8,508, 5,930, 22,005 | 285, 406, 418 | Not run; 8.7 s |
| One less per refused arrival | 6,947, 8,458, 19,429 | 301, 438, 426 | 1.9 s; not run |
| The same without rule 3 | 2,092, 9,328, 5,588 | 313, 2,724, 809 | 4.7 s; 10.7 s |
| The same with one limit of a sixth, less outages | Not run | Not run | 2.5 s; 7.7 s |
| **One less per refusal of either kind** | 8,510, 5,347, 19,568 | 312, 306, 426 | 1.4 s; 8.7 s |

So rule 3, not rule 1, doubled the refusals of the saturated nightly. It stays, because it prevents timeouts, whose outcome is unknown. At 35,000/s and seeds 1 to 3, 20 processes
now recover in 1.7, 1.4 and 1.7 s (before: 1.4, 1.4 and 2.2 s), and 1,000 in 1.4 s, not within 8 s, and 1.9 s (1.4 s, not within 8 s, 3.2 s). The margin of 64 stays too: a process
cannot tell 64 operations of an open loop from 64 callers that wait for their results.
