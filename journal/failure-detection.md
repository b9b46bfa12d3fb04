# Faster failure detection

## Problem

After a silent power loss, clients stalled for 268 ms at the median, of which 250 were the timeout. The election and the
clients' return take about 14 ms, so a median of 130 ms needs a timeout of at most 115. With heartbeats every 40 ms, 100 ms
still tolerates one lost heartbeat.

## Options

Real processes: 3 shards, 400 clients, 6,000 operations/s and 60 leader power losses, seeds 1 to 3. The variants of a seed
ran at the same time, on 32 cores with a load average of 84 to 97. *Jitter* is the longest recent unexpected delay that any
member has observed. Members share it, because a restarted follower has no history. No run had a spurious election.

| Timeout | Stall p50, ms | Stall p99 (the maximum of 60), ms |
|---|---|---|
| 250 ms or more, as released | 264, 264, 265 | 302, 349, 284 |
| 100 ms + 8 × jitter (one run, seed 0) | 239 | 281 |
| 40 ms + 5 × jitter, at least 100 | 130, 131, 131 | 271, 341, 311 |
| 40 ms + 3 × jitter, at least 100 | 118, 118, 136 | 323, 261, 483 |
| Always 100 ms | 114, 115, 114 | 146, 137, 126 |

The fixed timeout was expected to cause elections on so busy a machine, and caused none. It is the only variant that meets
the p99 target of 250 ms. It was still not chosen: under repeated long pauses even a fixed 250 ms gave 22 elections where
the adaptive timeout gave 1 (`elections.md`), and an election during an overload makes the overload worse. The factor is 4.

## A new leader gets the long timeout

With jitter alone, the test in which a delay follows the leadership had 39 leader changes in 850 s instead of 11. Each new
leader became slow at once and was deposed by a timeout, which starts no hold-down. A real new leader meets all its
clients' backlog in the same way. So the first 0.7 s of a term use 250 ms. That replaced a rule that assumed a high jitter
after the restart of a whole shard, which would have applied during most of the nightly.

## Result

The nightly's faults at a third of their number, with 8 shards, 500 clients and 10,000 operations/s, one run at a load
average of about 60: 122 failovers, p50 117 ms, p99 272 ms, no spurious election. The p99 misses its target. It cannot be
below 250 ms while the campaign cuts the power of successors in the first moments of their term.

`overload.toml` with 2 shards had no spurious election either. The full nightly and separate small machines were not
measured.
