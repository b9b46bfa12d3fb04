# Long sweeps

**Problem.** A sweep of 20,000 new seeds should pass, and none had before. Each ran as processes of 250 seeds, on a busy 32-core machine, at about 0.75 CPU-seconds per seed.

| Build | Seeds | Not passed |
|---|---|---|
| `c1fe9f84`, with two profiles restored | 5,250 from 200000 | One `inconclusive`: [consecutive outages](shrunk-limits.md#inconclusive-seeds) |
| With that fixed; only the slowest disks and network | 2,000 from 300000 | 301765: `wrong-election` |
| `3be0efc6` | 11,500 from 400000 | 410307: `recovery-timeout` |
| `3be0efc6`, `--randomize` | 600000..605000 | 600664: a false `recovery-timeout`; 180 `inconclusive`, so 96.4% pass |
| With the handover below | 4,250 from 700000 | 700587: `wrong-election` |
| `8511718f`, with the fixes of the next four sections | 800000..820000 | None |
| `3c7e981c` | 21,000 from 1000000 | 1000375: notices lost after concurrent watches; 1015306: a false `wrong-membership` |
| `01eba3db`, on 160 cores | 158,760 from 2000000, with 1,267,506 failovers | [Eleven violations](#a-million-failovers) |

## A repair that waited for itself

In seed 410307, three of five replicas needed a snapshot, and the new leader had a damaged table. Its only good peer had applied more, so the page that
it sent was usable only after the leader's first commit. That commit needed a snapshot, and the snapshot needed the repair.

| Option | Result |
|---|---|
| Take the page's LSN as committed | Rejected on paper: a deposed leader may have other entries up to that LSN, and a page names no term. |
| Hand over after 2 s, although the leader does not serve yet (chosen) | The peer leads and sends the snapshots. A scripted test stalls without it. |

## A vote request with a retired nonce

In seed 700587, a candidate held its requests for the flush of its term, became a follower in that term, and learned of a restart. The
flush then released them with the old nonce. Their answers could not have counted, so no election was wrong. Rather than add an exception to
the audit, the replica now drops such requests. Seed 301765 had the same message, and was not traced.

## A slow snapshot was no progress

In seed 600664, a window of 1 KiB made a snapshot take over a minute, and the leader changed meanwhile. The new transfer needed more than 20 s to pass the chunk
number of the old one, which the scheduler took for a stall. It now counts chunks per term. The seed is then `inconclusive`, as still catching up after 400 s.

## Two faults of the harness on the side

- `minimize` transcribed the loss of typed messages as a partition. It thus reproduced none of 20 seeds that detect `abort-on-timeout` by a
  lost decision, and now reduces the first to 4 steps in 5 s.
- We suspected that a check on the agents omits the streams of added members. It finds them by listing the directory. But the test for that showed
  that reopening such a run restarted its rebuild, whose servers appended to the history. The extra records hid a deleted stream from the record count.

## A million failovers

The eleven violations had six causes. In none did the service lose saved data within its fault model. Each fix has a test that fails without it.

| Seeds | At fault | Cause |
|---|---|---|
| 2063972, 2064596, 2070461, 2079566, 2107535 | Service | A stale pre-vote request preceded each current one. The candidate counted its rejection, ignored the grant that followed, and stepped down. |
| 2142280 | Service | Prepares of 16 KiB [exhausted the reserve](full-disks.md#large-prepares) of a full shard. |
| 2009733, 2071721 | Service | An import counted a directory twice, as a parent and as a link target, and gave `E2BIG` for `EPERM`. |
| 2030622 | Harness | Two shards exchanged "foreign" disks, so two replicas got their own disks of 70 ms before. A shard tolerates only one old disk. |
| 2112642 | Checker | It measured a client's silence from the invocation of requests that a partition had delayed for over a minute. |
| 2139770 | Harness | `batch_result_items = 4` limited a striped directory to 27 of 120 listings per second. It now applies only until a reader has waited 250 ms. |

For the elections, the profile alone failed in 7 of the seeds 0..7000. The options were:

| Option | Result |
|---|---|
| A nonce per term, or the request's term in the response | Rejected on paper: a voter can reject and later grant requests for the same term. |
| A nonce per round | Rejected on paper: no pre-vote would succeed if a round trip exceeds the retry interval. |
| A grant replaces a rejection, and rejections end no campaign (chosen) | None of the 7,000 seeds fails. Failover times are unchanged. |

Five of 120 variants of seed 2142280 failed, and none does now. One showed a cycle between a snapshot transfer and a repair. In another, a learner never got its
snapshot, while members reported up to 252% of their reserve as used. We take that for the same exhaustion, but did not trace the step that waited.

## Mutants of those bugs

The sweep needed over 30,000 seeds for each detection of one of the three bugs. Each now has a mutant, and a profile in 1% of the seeds. The seeds below count from 1000.

| Mutant | What its profile needed | Seeds that detect it | Without the mutant |
|---|---|---|---|
| `stale-rejection-counts` | Partitions that excuse no timeout. With power losses, which change the nonce, 0 of 40 seeds detected it. | 19 of 20 | 100 pass |
| `prepares-exhaust-reserve` | `load.xattr_bytes`, and lost votes. It found [another bug](full-disks.md#a-compaction-that-kept-its-inputs). | 20 of 20 | 100 pass |
| `import-counts-inode-twice` | Random imports near the limit that link their parent, and 60,000 calls. | 18 of 20 | 50 pass |

`waiter-leaks-lock` had fallen from 8% of the seeds to 1 of 120. Profiles had taken 92% of the seeds, a later failover drops a leaked lock, and its
own profile detected it in 39 of 100. The default faults now end with deaths of clients (`runs_last`), and 30 of the seeds 1000..1200 detect it.
