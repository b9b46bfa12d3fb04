# Leadership and health

## Problem

100 ms of delay on one leader cut creates from 50,000/s to 4,400/s while both followers were healthy. Heartbeats still
arrived, so no timeout fired.

## What is compared

A leader's own round trips cannot tell a slow leader from two slow followers. So followers measure each other too, with
reports that echo timestamps: 60 messages a second for three replicas, beside 100 for heartbeats.

All figures are virtual time, from `cargo test -p flushline-consensus -- --nocapture health frequently`.

| Version | Result |
|---|---|
| Round trips and disk latencies, on the clock that stops during pauses | A leader that ran 5% of the time stayed for more than 3 s. With both followers paused in step, their link looked fastest, and the healthy leader handed over. |
| The same on the driver's clock, with the lateness of timers as a fourth latency | Both cases right. But with all replicas pausing at random, 9 elections in 600 s instead of 3. |
| A replica's median against its peers' 85th percentile (chosen) | 0 elections in that test. |

With the chosen version and a failure timeout of 250 ms, the longest time to a new leader over ten seeds is 2.2 s for
100 ms of network delay, 2.0 s for 100 ms flushes, and 2.4 s for a process that runs 5% of the time.

## Flapping

A saturated leader is slower than its idle followers, and so would its successor be. No measurement as a follower can
predict that. So a replica that has handed over is unfit for a time that doubles. One that is still slow 3 s later was not
just busy, and is fit as soon as it is fast.

In a test where the delay follows the leadership, there are 2 handovers in the first 50 s, 6 in the next 400 s and 3 in
the 400 s after that. A first version cleared the hold-down whenever the replica was slow later, also as the next leader,
so it never doubled: 2, 14 and 12.

## Jitter

A uniform delay of up to 40 ms on half of the servers caused four elections in six shards. We expected timeouts, but all four
were handovers: median round trips of 37 to 46 ms had passed the threshold. A larger margin was rejected, because a constant
delay of 40 ms should still move the leader. A replica now counts its shortest recent round trip, or half of its median if
that is more. Seeds 0 to 23 of that simulation then had no election.

## Scrubs

The [rename storm](transaction-overload.md) had 93 spurious elections in 10 minutes. All were handovers with a median read of
30 ms or more. We blamed the queue of a cold cache, and divided each sample by the rounds of 64 reads ahead of it. That run already
had this change. But a scrub reads a table of 2 MiB at once, and the socket of a simulated disk delivers about 200 KiB per iteration of
the event loop. That takes a busy leader ten iterations of 4 ms, and an idle follower almost nothing. A sample now counts per 64 KiB,
and the same machines then had no spurious election in 200 s. The division by the queue was not measured alone.
A full run on other machines had one handover, at a median read of 26 ms.

## Loss, stalls and CPU time

Three kinds of degraded leader never handed over. With 5% loss the p99 rose from 9 to 602 ms, with reads that stalled 60% of the time to 1,163 ms, and
with a third of a core the throughput fell to a sixth.

One number for each replica, the expected latency of a request, was considered and not built. A follower serves no requests, so its number is a
guess from the same parts, and a shared slow disk would hide a lossy link in the sum. Instead each part now estimates what a client would see, and the
members measure more while a leader suspects itself.

| Change | Why the old measure failed | Result, in virtual time unless stated |
|---|---|---|
| Reports are numbered, and come every 10 ms after a gap | A lost report was no sample. Ten a second need 10 s to tell 5% from none. | 5% loss moves the leader after 2.9 s, and the p99 afterwards is 8.4 ms. Equal losses of 0.2 to 5% move nothing in 60 s. |
| The same frequent reports after a long round trip, and an echo of the report that arrived last | The median of 15 samples was noisy. Echoing the newest report favours those that overtook others. | Delays of up to 60 ms: from 3.6 s and at most 9.1 s, to 1.7 s and at most 1.9 s. The discount for jitter went from a half to four sevenths in the same change. |
| Stalls count by the time that they block, and followers probe their disks | A stall is one sample. And a follower that reads nothing had no value to compare. | Stalls of 1.2 s every 2 s move the leader during the third. |
| The wait for a core against a peer's idle time | The timers of a starved leader are late by only a time slice, and it looks saturated. | Real processes on 8 of 32 cores, three runs each: with a third of a core, no handover in 40 s before, and one after 2.2 to 2.4 s now. Creates then recover to 157,000 to 162,000/s, where they stayed at 30,000. |
| Heartbeats every four round trips while reports are lost | A lost append or response at the end of a burst waited 40 ms. | Not measured alone. |

A follower's own wait for a core predicts nothing, because the scheduler prefers threads that mostly sleep. On a machine that is simply overloaded, every leader would
look worse than its followers. So the peer must have an idle core, and must not share the leader's cores and quota. A first
version overlooked that a busy leader on a small machine waits for its own threads, so the peer's idle time must also be twice what the leader gets. The
times in the table precede that condition. So does a nightly on 48 four-core machines with a cold cache, which had three spurious handovers. In one, no latency was above
the threshold, which leaves the wait for a core. The other two had median flushes of 46 and 51 ms, and round trips that the earlier rule would have judged the same. That run was not repeated.

**Cost.** A healthy shard sends as many reports as before, each about 15 bytes longer, and a server reads one line of `/proc` every 0.4 s. No fault of the nightly
loses or delays messages of a running replica: in a nightly of 4 shards and 52 failovers on real processes, no replica asked for frequent reports. The cost was not measured separately. While reports are frequent, a shard of three sends 600 a second.

**Not detected.** Loss between a leader and its clients only, and a jitter of up to 40 ms, for which a test requires
that no leader moves.

## Stolen time

On [237 machines](scale-out.md), the worst shards had leaders whose hosts took 40 to 60% of their time. The guest's scheduler sees no wait then, so none handed over.

| Measure from `/proc/stat` | Objection |
|---|---|
| Stolen time, added to the wait for a core | Only a core with work loses time. A follower on an equally bad host loses a sixth of what the leader does, and would look healthy. |
| The stolen share of the time for which the cores had work | An idle replica works for a few ticks of 10 ms, so its share is noise, and harmless. |
| **Both:** the share decides who is worse, and the amount whether that matters | Chosen. Both are means over 2.4 s. |

The mean must be shorter than 3 s. A former leader that is still slow after that time loses its hold-down, and its own earlier samples would have caused that.
A host that throttles only a busy guest looks good until its replica leads. The hold-down bounds that case: two handovers in 50 s.

In the tests of `health.rs`, a leader that loses 40 to 60% hands over within 2 s of the first such report, and the mean needs about 1.5 s more to cross the threshold.
Shares of 50, 50 and 50%, or of 60, 40 and 45%, move nothing. Those tests inject the samples: no run had a host that steals on demand. On [busy hosts](time-tables.md#the-last-runs-on-separate-machines), the rule moved a leadership about once a second among 16 shards.
Each server now reads `/proc/stat` every 0.4 s, where it did so only while a replica waited for a core. That cost was not measured.

## Stalls that follow the leadership

A campaign blocks the reads of "the leader" for 1.2 s in every 2 s. Its fault follows each handover, so the leadership moved twice, the hold-down then kept it, and the p99 stayed at 1,163 ms.

| Option | Objection |
|---|---|
| Look up the keys on a follower | A key that the memtables lack has the same value on any follower past the checkpoint. But listings need ranges too, and a second read path would have to pass the output gate. Not built. |
| Transfer at every overdue read | One slow read would cost a warm cache, and replicas with equally bad disks would trade the leadership. |
| **Transfer at an overdue read, once stalls of 0.5 s have hit two leaders in 8 s, to a replica that had none as a follower** | Chosen. |

The p99 is now 29.3 ms with its seed 1 in the simulator, and 24 to 28 ms with seeds 2 to 5, against a limit of 50 ms. The slowest operation takes 0.52 to 0.54 s, which was not examined.
The leadership moves with every stall, and each move costs a cold cache. That campaign's cache has 1 MB, so it hides this cost. A deposed leader still times its blocked read, so the rule ends 8 s
after the stalls do, or after they turn out to end with the load.
