# The deterministic simulator

**Problem.** A failure on real processes cannot be repeated, and a nightly tries only 400 failovers.

**Choice.** One event queue drives the production state machines. What a seed varies is data (`[vary]` and
`sampled_faults`), not code, so a seed's `campaign.toml` is an ordinary campaign and `--set` pins any dimension.

The first version did 78 failovers/s per thread with the checker, above the goal of 50, and was not optimized. Its profile
is flat: 10% `memmove`, 7% allocation, and no other function above 4%. Time goes to operations rather than to faults:
`simulation-replays.toml` has 48 operations per failover instead of 140, and smaller clusters, and does about 350/s.

## Making mutants visible

Mutants that release a message early are caught in nearly every seed, because the checker audits each message when it is
sent. The difficult ones need a particular fault:

| Mutant | At first | Finding | Now |
|---|---|---|---:|
| `waiter-leaks-lock` | 0 of 20 seeds | The simulator never closed a client's connection, so no waiter was ever cancelled. Closing them gave 3%. The next failover drops a leaked lock, so some seeds now have only six faults, and more stalls kill clients. | 8% |
| `stale-read` | 3% | See below. | 14% |

We guessed that a leader paused for just over an election timeout would serve stale reads, and added such pauses. With
six faults of one kind per seed, in 36 seeds:

| Fault on the leader | Seeds with a stale read |
|---|---:|
| Pause of 0.255, 0.265, 0.28, 0.32 s | 1, 0, 0, 0 |
| Freeze of 0.27 s | 0 |
| Outbound partition from its peers | 0 |
| 90% loss and up to 1 s delay towards its peers | 14 |
| Full partition from its peers, clients connected | 18 |

The embedded campaign now favours the last two.

## What it found

The first 1,500 seeds of the embedded campaign found no bug in the service. Sweeps with one extreme key each found two
within minutes.

| Found with | Bug |
|---|---|
| `operation_deadline_s=0.3`, 1 of 300 seeds | The client dropped a provisional mutation from its replays at the timeout, but successors kept naming it. One of them overtook a pending replay, and a later mutation was saved although that replay was lost. |
| `power_off_s=25`, 11 of 100 seeds | The same cause: a healthy shard refused such a successor until its own timeout. |
| The embedded campaign, 1 of 2,000 seeds | A read executed once its predecessor's replay was logged as lost, without waiting for that entry to be saved. A second power loss dropped the entry, the next replay succeeded, and the client had missed its own write. |
| The embedded campaign, 7 of 860 seeds | The fix for that made `statfs` report its predecessor's position with the saved inode count. |
| Flush p99 400 ms and network p99 150 ms, 7 of 200 seeds | Transactions still queued for locks 45 s after their clients had given up. |
| A 4 MiB disk, 45 of 60 seeds | A replica whose disk really filled exited, instead of the leader answering `ENOSPC`. |
| 8,000 operations/s on 40 files, 1 of 60 seeds | A rename got no result during 13 s without a fault. |

The third needs two failovers within milliseconds of a lost replay. A campaign made of little else,
`simulation-replays.toml`, hit that bug or the first in 17 of 500 seeds, so it ships beside the general one.

False alarms: the checker required a read's position to follow its client's unrelated provisional mutations (95% of
seeds); it took a deliberate format before a snapshot for a wrong recovery; and the simulator twice ended a history
while clients were still sending by themselves.

Seed 6809 of the replay campaign timed out before its first fault. Its 0.1 s deadline is below what its slow disks
sometimes need, which is sound only because faults never pause, and the load had started during a follower's 232 ms flush.
A shard now counts as idle only once every replica has flushed.

## A sweep of 64,000 seeds

- Seed 111732: a rename waited 20 s, behind calls up to 10 s younger. Lock queues were ordered by the call's wall-clock
  time, and its client's clock was 100 s ahead. Capping that time at the leader's clock would restart the wait at each
  election. A request now carries its age, which each sender measures on its monotonic clock. The seed's slowest call
  takes 10.5 s, beside an unchanged p99 of 10.2 s. The age omits time in the network and at the gate.
- Seven seeds were inconclusive, with a final scan at LSN 0. A replica answered scans between its format and its
  snapshot. It now refuses them. The simulator scans again after the rebuild, and the agent repeats the refused page.

## Seeds 400000 to 402999

Seed 401674 skipped notices. A retransmitted watch started a second subscription on the same connection. The client
dropped its notice 1 as a duplicate and took its notice 2 for the next of the first, so only the following renewal could
report the gap. A notice now names its subscription, which also lets the checker verify the number of every notice.

Refreshing the mutant table showed that `stale-read` had fallen from 22% of seeds to 2 of 150, probably because new
leaders now announce themselves to clients. A `deposed-leader` fault that also drops the successor's messages to clients
raised it to 44%. The rarest mutants are found by 5% of seeds, so the test's 500 seeds expect 25 detections.

## Dead links after replacements

Seed 2034837 of `simulation-membership.toml` gave the only violation in 1,057,899 failovers at e8dcab7: no message of shard 1
reached shard 0. `dead_links_percent` selected links by member index modulo the replica count. After replacements the members
were 2, 11 and 14 against 4, 10 and 13, so all nine links were dead, although the setting promises at most one per machine and
shard. A replacement now has the links of the member that it replaces.
