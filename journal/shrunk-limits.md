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

## Rules for costs and limits

### Problem

In the [second mutation sample](mutation-testing.md), 13 survivors broke a documented cost or limit without a wrong answer. A
retransmission repaired a lost answer, a retry repaired a wrong refusal, and no result showed a leak. Seeds with shrunk limits
reached these states, but no rule judged them.

### Options

- **Rules in the checker, for every campaign.** Not built. Each needs an excuse for every fault, latency profile and shrunk limit,
  and the history lacks queue sizes and credits. A bound that is never false there is too loose to see one extra round trip.
- **Scenarios with `within`.** Not built. They also run on real processes, where a bound of 30 ms is not reliable, and their
  clients always obey credits and windows.
- **Small simulations with fixed latencies and a known load.** Chosen. Nothing needs an excuse, so a rule can be exact and
  two-sided. The price is that these promises are not checked under combined faults.

The rules for credits and `QueueFull` use a model of a leader, because a real one needs a CPU model and many client processes to be
overloaded. So they do not check the grants that a real leader computes.

### Results

Each mutation was applied alone, and the first seed of its simulation gave `broken-limit`. 55 and 205 were applied by substituting
the operator, because the lines around them had changed.

| Index | Seed | Finding |
|---|---|---|
| 103 | 0 | A relayed create takes 5 round trips instead of 3. |
| 140 | 0 | A seen path needs a second round. |
| 223 | 0 | A combined lookup takes 805 ms. |
| 11 | 1 | A create on a healthy stripe takes 101 ms. |
| 235 | 1 | A create is blocked again, 105 ms after the first readdir. |
| 55 | 2 | An idle leader refuses a burst that fits. |
| 2 | 2 | A leader admits a burst that cannot fit. |
| 128 | 3 | A client gets 9 reply records with a limit of 6. |
| 192 | 4 | A server leaves a deadline in the past 2,000 times in a row. |
| 39 | 5 | A client stays at one credit of an idle leader. |
| 205 | 6 | A client's backlog exceeds its limit. |
| 85 | 7 | One create takes two grants. |
| 147 | 8 | Reply records remain after 150 s. |

Without a mutation, the simulations of the seeds `0..20000` pass. They take 16 ms per seed on average on a busy 32-core AMD EPYC
machine. In alternating runs, `sim --seeds 0..36` took 21.7, 22.9 and 21.9 s of user time before, and 22.9, 21.8 and 22.2 s after.

### Wrong guesses

The documents gave round trips only for paths. The other counts were derived from the protocol, and two were too low:

- A read that overlaps another can wait for the round in progress, and then needs its own.
- A read of a striped directory takes two round trips to a quorum, not one. Whether the second is needed was not examined.

With these counts, the largest excess was 7 ms besides the combining interval, and the rule allows less than 30 ms.

### Not checked

- The delay of mutations at 45% of the reserve (83), and the mutations per batch (164).
- The round trips of transactions other than a rename between two shards.
- Refusals for the limits on waiters and subscriptions.
