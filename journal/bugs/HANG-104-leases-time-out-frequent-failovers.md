# HANG-104: with leases, frequent failovers time calls out

Open. The last audit found it, because `campaigns/full-coverage.toml` had not run at its full size since the leases were added.

**Symptom.** The phase `short-faults` allows 100 timeouts. No run had a violation. These are all the runs, with seed 411.

| Build | Driver | Leases | Timeouts in that phase | Verdict |
|---|---|---|---:|---|
| `10e73299` | Processes, beside other load | On | 2,357 | `inconclusive` |
| `10e73299` | Processes | On | 3,492 | `inconclusive` |
| `10e73299` | Simulator | On | 10,626 | `inconclusive` |
| `10e73299` | Simulator | Off | 3 | `pass` |
| `8cea658c` | Simulator | On | 8,889 | `inconclusive` |

**Cause.** The leases, by the fourth row. The mechanism was not traced. A new leader delays changes for up to 2.2 s while a recorded holder has not answered, and this campaign kills clients and
fails a shard over more often than that. So consecutive waits may add up to the deadline of 8 s, which would also explain why the checker accepts the timeouts. [HANG-102](HANG-102-replay-waits-for-own-lease.md) is another candidate.

**Not tried.** A new leader could count the time for which its predecessors have already granted nothing.

**Test.** None in CI, because the simulation takes a minute in a release build: `flushline sim campaigns/full-coverage.toml --seed 411`.
