# Shrunk limits, combined faults and long sweeps

**Problem.** No simulated load filled a structure of 65,536 entries, so the code for an overflow or for a second step never
ran. Long sweeps also did not pass: about one seed in 300 was inconclusive, and a few ran for minutes.

## Limits

A field in each configuration would have passed 32 values through six crates, for the simulator's sake alone. A limit instead
stays a constant beside its code, of a type that consults a thread-local table, as a mutant does. The campaign names each value,
so a seed's `campaign.toml` and a minimized scenario reproduce the run. Real processes keep the real limits.

We first shrank everything in a third of the seeds. Several values only made the service useless:

| Limit | Effect | Now |
|---|---|---|
| `held_messages = 1` | A candidate among five cannot send its four requests, so no leader is elected. | 4 |
| `unapplied_entries = 64`, `append_bytes = 512` | They bound the throughput, and 5 seeds in 300 timed out or ran for over 90 s. | One profile with a low load |
| `tasks_per_advance = 2` | With a tiny cache and thousands of waiters, a leader stayed busy without finishing its requests. | 16 |
| `snapshot_chunk_bytes = 512` | Seeds with a shard of 3 MB took 25 to 90 CPU-seconds. | Large shards keep the real limits. |

## What the sweeps found

| Found by | Bug |
|---|---|
| `cached_sessions = 1` | Emptying the cache restarted every session timeout, so a dead client was never evicted. |
| `unapplied_entries = 64` | A refusal for overload raised the client's credits, which caused a storm of retries. |
| One seed in 3,000 | A `close` that failed with `EINVAL` ended the keepalives, and the shard evicted the live client. |
| One seed in 20,400 | A rename between two links of one inode was provisional, and its replay moved a name that the client had read. |
| Seed 122 | The checker took calls of equal age for younger ones, and reported an overloaded lock as starvation. |

## Inconclusive seeds

Our first guess was that the slowest hardware cannot serve the load, and we gave two profiles faster disks. The histories
then showed 5,000 mkdirs of one name. The load repeated a `mkdir -p` for as long as its component was missing, so each mkdir
that failed with `ENOSPC` or was slow became a permanent worker. The load now stops such a repetition, and those profiles have
all hardware again.

About one seed in 2,000 remained inconclusive. A sweep of 1,500 seeds with only the slowest hardware and the shortest healthy
times named the profiles. In `replays` and `wrapped log`, consecutive outages of the only shard seemed to leave too little time to
serve the load, so the first got shorter outages and a faster network, and the second longer pauses. That hid a bug, and both
have their former values again. The client refused an operation that had queued for a third of its timeout, less only the
*longest* outage, so 25 outages of 0.4 s looked like an overload. It now subtracts their sum, up to half of the timeout. Before
that change, 3 of 500 seeds of `replays` refused 5 to 9% of their load, and afterwards these refuse nothing. `wrapped log` passed
250 of 250 seeds even before it.

In `late replies`, 10% of the seeds with dead links refused up to all of their load. Late replies of the deposed leader
inflate the client's latency estimate, and with it the time until it probes a successor to which its link is dead, to about 2 s.
Ignoring those replies, and probing at once when a follower names the successor, still left 8 of 120 such seeds
inconclusive, so neither change was kept. The stall remains. The refusals there and in `one shard` ended when clients stopped
refusing calls while their leader has spare capacity: 0 of 120 and 0 of 76 such seeds are inconclusive.

Two other remedies were rejected because they hide a slow service: a closed loop, and repeating an inconclusive seed at half
the rate.

The profiles had also grown to 97.5% of the seeds, which left almost none for the full list of faults. Each share was
multiplied by 0.8.

## Minimizing a leak

Three causes kept `minimize` from reproducing a leaked lock. A scenario with pending operations recorded no final state. In a
campaign, a client's death closes the connections of the other clients, which the transcription omitted. And a failing candidate
waited for two timeouts of 60 s, so the search now uses 4 s and confirms its result with the real ones.
