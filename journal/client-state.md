# The client's state for large backlogs

## The problem

In `nightly-10x.toml` at `d6778aca`, the load processes took 17 µs of CPU time per operation, and 9 without faults. The budget was 7, and the aim 3.
A profile of two shards at 100,000 operations/s with faults had about half of its samples in the client core, nearly all on the first access
to some structure. An [active session](client-batches.md) owned a slab, two hash tables and three trees. Reusing the last released one kept those
in the cache only while latencies were short, and an outage keeps most sessions active.

## The design

- **Sessions lie in one array,** with their fields ordered by use. Short sets are stored in place, and the last 32 sequences index a ring, so the
  address of each part follows from the request's id or from one load. A session takes about 770 bytes, also when it is idle.
- **Operations come from one pool,** which keeps the memory of a backlog for the next one.
- **Arrivals, replies and queued requests are handled in groups of 24.** Each step of their lookups is prefetched for the whole group.
- **The queue for credits is a deque** with a tree for the few requests that join out of order.
- **The recorder encodes each event at once,** and records a confirmation without its result. It no longer clones calls or keeps provisional results.
- **An open-loop load polls at an interval** that follows its rate, up to 4 ms. The driver cannot choose that by itself: at 500 calls/s per
  session, open-loop traffic looks like callers that wait for their replies, which any delay would slow down.

The generator's draws are unchanged. After the first change of the data structures, 43 of 48 random simulations gave the same bytes of history as before. In the one that we
examined, an fsync past its deadline returned at the next scan instead of at an unrelated read's result.

## What each step gained

These ran on four cores of a busy 32-core AMD EPYC VM, so they show only large differences. The times are µs of CPU time per operation in the load process, kernel included.

| Build | 8 shards of three replicas, 22 failovers, saturated cores | 16 shards of one replica, no faults, a core of its own | The kernel's share there |
|---|---|---|---|
| `e45b56b8` | About 6 | 8.1, 8.1 | 36% |
| The array, the ring, the prefetch and an interval of 2 ms | 4.9, 4.4 | | |
| With borrowed calls and confirmations without results | 4.7 | 4.5, 4.5 | 29% |
| With an interval of 4 ms, and LZ4 for the history | | 4.1, 3.6 | 22 to 24% |

Both have 80,000 operations/s from 4,000 clients. Saturated cores hide the gain of the interval, because they make large batches anyway. On 32 otherwise idle cores,
`572d021f`, which has the second row, took 12 µs in `nightly-10x.toml` instead of 17, in one run in which the servers fell behind.

Callgrind counted 17,100 instructions per operation at `e45b56b8` and 15,000 at `648fdae7`, for one process with 250 clients and 4,000 operations/s.
That rate has no interval, and a count shows no cache miss.

One thread of `flushline bench --interface driver` took 1.1 µs per operation instead of 1.3, over 1.5 million creates and as many lookups. At that cost, 2.5 million lookups/s need
three or four threads, and 800,000 creates/s two. No shard was fast enough to confirm it.

## Outages

| Cost or limit | Before | Now |
|---|---|---|
| A call to a shard without a leader | Its session joined a tree, and was searched at the election. | It joins the shard's queue. |
| A failover | Visited every active session | Visits those that have sent that shard something |
| Loss timers | Each unanswered request expired up to 15 times. | They pause together while no copy is allowed. |
| Retransmissions to a silent shard | Every request with a credit | 32 per scan, and the rest after the first result |
| A dead shard's share of the pending operations | All, so calls to other shards were refused | Seven eighths |

In a scripted outage of 1.5 s with 30,000 calls, the dead leader gets under 300 requests, and the new one each call once.

A load process has at most 80,000 arrivals/s, so its limit of 262,144 pending operations covers 3.3 s without any shard. The simulator ran one such process against
16 shards under 25 faults of all kinds of `nightly-10x.toml`, without CPU costs. It refused and dropped nothing, with a stall p99 of 133 ms and a net latency of at most 1.3 s.

### The pace of a backlog

At full size, the hottest shard's calls waited for seconds in their clients, although its leader was saturated for only 1.7 s of 25. The [backlog's window](early-retransmission.md#the-backlog)
shrank at a queue delay of 11 ms, which a batch of 800 requests reaches even if the leader then idles. A leader stays busy only if its queue covers the rest of a round trip,
so that is now the target, from 11 to 50 ms.

The simulator ran one shard at 60,000 operations/s from 10 processes, with a round trip of 45 ms and three power losses. Each cell is the net p99 and the healthy p99 in ms, for seed 1.

| Rule | `cpu.slowdown = 0.25` | `cpu.slowdown = 0.12` |
|---|---|---|
| A target of 11 ms | 1,434; 139 | 852; 106 |
| A target of 50 ms | 1,237; 158 | 500; 112 |
| The same, with twice the growth per round trip | 1,049; 223 | |
| The same, with twice the initial window too | 1,172; 346 | |
| **The rest of the round trip, from 11 to 50 ms** | 1,294; 152 | |

Faster growth overshoots, which new calls pay for. The simulator has no batches, so it understates what the old target cost.

On real processes, one shard took the hottest shard's 88,000 operations/s on four cores, under five power losses. Three runs had a net p99 of 0.55 to 0.71 s and no refusal.
Two runs while other work filled those cores had 2.8 and 4.1 s, with a leader that again counted as hardly saturated. So a leader that lacks a core looks the same as a window
that is too small, and the run at full size, which shared its machine, does not prove that the window was its limit. The new target is not yet measured at full size.

## What failed

- **Four operations in place and a hash table for the rest** showed no gain, in a build without link-time optimization. In a backlog most sessions have more, and the table is three dependent misses.
- **Profiles without link-time optimization** misled us, because the hash tables' comparisons were not inlined.
- **Skipping queued requests in the scan for retransmissions** would save up to 0.2 µs in a deep backlog. But a provisional reply can take a request out of the queue
  without a new attempt, and nothing would then repeat it. We found that by reading, and did not keep the change.
- **Faster levels of zstd** reached 403 MB/s instead of 320 on a client's history, for a ratio of 1.6 instead of 2.1. LZ4 has 450 MB/s and 1.9.

## What stands in the way

**The aim of 3 µs is missed, and the budget of 7 is not shown at full size.** The profile is flat. Compression has 8%, copies 4% and the prefetch's own misses 6%. Generation has about a fifth,
and could overlap its misses only by drawing directories ahead, which changes the meaning of every seed. An operation still takes about 450 bytes, and its call is encoded twice.
Fewer and busier load processes would save system calls on both sides, but leave less time to catch up after an outage.
