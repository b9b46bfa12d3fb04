# The client core

## Problem

One process hosts up to thousands of sessions. A power loss is silent, so only the client can end its own stall, and
whatever it adds to an election of about 300 ms counts against a target of 400 ms. The whole nightly may spend 150 µs of
CPU per operation, so the client should take a few.

All figures are from a shared 32-core machine with other builds and tests running. Options without figures were rejected
on paper, not built.

## Finding the new leader

| Option | Result |
|---|---|
| Each request times out and tries the next replica | 4,000 sessions probe separately, and a timeout short enough for the target retransmits every slow request. |
| Follow the hint of any replica | A follower names the dead leader until its election timeout, so each hint causes a useless replay. |
| One probe stream per process and shard, believing only a replica's claim about itself | Chosen. |

Probes start after 30 ms without a saved result, or at once on a reset or a refusal. The interval is 1/32 of the silence
so far, and at least 4 ms. In the scripted test, all requests are sent again within 10 ms of the end of a 300 ms election,
and 100 sessions cause as many probes as one. Provisional replies do not reset the silence timer, because a leader without
a quorum keeps sending them. An accepted connection does not either: the kernel of a stopped server still accepts.

That polling did not scale to many processes and shards. A probe now [subscribes to the election](real-machines.md), and
the short interval applies only after a refusal or a broken connection.

Retransmission to the same leader then only has to repair dropped messages. It starts at 400 ms, from one timer per
session. A queue of deadlines per request with lazy deletion would hold 10 million entries behind one operation that is
stuck for 20 s at 500,000 operations/s.

## Cases that shaped the code

- The server limits unacknowledged reply records. If a client fills that quota while its lowest sequence number is still
  unsent, that request is refused forever. So the client enforces the same window.
- `acknowledged_below` must stay behind every predecessor that any attempt named, not only the latest attempt. Otherwise a
  delayed copy could find its lost predecessor forgotten, and execute.
- A mutation that waits for "no provisional mutation on another shard" can starve. It waits only for those that had
  returned when it was invoked.
- Id grants have their own session. In an application's session they would wait for its provisional mutations on other
  shards, and be lost with them.
- One grant of a fixed size in flight limited a client's creates to that size per flush. With grants of four ids, four
  simulated seeds built a backlog with a median latency of 7 to 9.5 s. A grant now covers twice the waiting operations,
  which gives 166 to 238 ms (`scenarios/load/creates-outpace-grants.scenario`).
- A lookup of a provisional directory waits for its flush, which would make an async `mkdir a; create a/f` by path
  synchronous. [paths.md](paths.md#directories-of-provisional-mkdirs) has the first, wrong solution and its replacement.

## Timeouts inside a provisional chain

The first version dropped a provisional mutation at its timeout and treated it like a lost one: its successors kept naming
it. The simulator found two bugs in that. If the mutation was in fact saved, a successor that still named it overtook the
replays in between (`--set load.operation_deadline_s=0.3`). If it was not, nobody replayed it, and its successors got
`PredecessorMissing` from a healthy shard until their own timeouts (`--set schedule.power_off_s=25`, 11% of the seeds).

Failing the whole chain as unknown would turn results that the shard can give into timeouts. Instead a timeout now only
ends the application's wait. The mutation stays in the chain and is replayed until the shard answers. That left 2 of
300 seeds, in which a read waited behind such a replay, so a read now ignores a chain that has timed out entirely.

## Cost

`cargo run --release -p flushline-client-core --example core_throughput`, one run, nanoseconds per mutation:

| Sessions | Sync | Provisional |
|---|---|---|
| 1 | 440 | 593 |
| 4,000 | 818 | 1,321 |

That is under 1% of the budget, so the ordered maps stayed. With sockets and answer checks (`flushline bench create
lookup --count 300000`, alternately), the driver took 2.0, 1.9 and 2.1 µs of CPU per operation, and the async client 3.7,
2.5 and 3.7 µs. Both were below a quarter of one core, so the server set the rate.

A wrong guess: running each `fs batch` request on the I/O thread should save two wakeups per path component. For 1,000
stats at depth 12 (dev profile) it took 1.49, 1.09 and 1.75 s, against 1.50, 0.94 and 1.06 s without. It was removed. The
load average was above 50, so an idle machine, where each wakeup ends a core's idle state, may give another result.

## One scan per timeout

An overloaded simulation ran for over 12 CPU-minutes, mostly in the session's timer: `sim --seed 2282391950 --set
'network.latency_ms={median=1,p99=100}' --set 'store.preset="production"' --set load.ops_per_s=3000`. The timer fires at each
deadline, and each run scanned all pending operations twice. Release 0.1.0 has the same scans, but there this seed
samples 6 faults instead of 20 and offers 37,435 operations instead of about 317,000.

A minimum timer interval of 1 ms per 1,000 operations did not help: it still visits a million operations per second,
scan and session. Now a cursor finds the expired operations, and a session with more than 256 operations scans for due
retries only every 200 ms. Timeouts stay exact, and smaller sessions behave as before. The seed takes 44 s (dev profile,
one run). With `faults=[]` and one phase of 30 s, user CPU time fell from 13.6, 12.2 and 15.3 s to 10.1, 9.0 and 10.0 s
(concurrent runs on 32 loaded cores). The two changes were not measured separately.
