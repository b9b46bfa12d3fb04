# Serving from a majority while one disk may be old

Each shard of three replicas has two position witnesses wherever the machines allow. [docs/spec/replication.md](../docs/spec/replication.md#witnesses) states
the rules, and [witness-placement.md](witness-placement.md) describes where witnesses run.

## The problem

Without a third party, a shard of three stops in two cases in which plain Raft serves.

- After a power loss of all replicas, one machine does not boot. The other two wait for it, because one of their disks may be old.
- A follower is excluded after a partition of 2 s, and the leader dies as the partition ends. Only a leader can include it again.

Both follow from one fact. If A and B have saved X, A is absent and B may be old, then B and C cannot know of X. Letting the
surviving voter and the excluded one elect does not help either: after B and C have saved Y, an old B and the returned A still take
themselves for all voters, and lose Y. So a third party must see every commit, or every change of the voters.

## Three designs

| | Log witnesses | Position witnesses | All voters and a register |
|---|---|---|---|
| An entry is saved on | Two replicas, and a third replica or witness | Three replicas, or two and a witness that records its position afterwards | Every registered voter |
| The third party keeps | The log that the slowest replica lacks, its term and its vote | The highest term and position, with the configuration | The voters and the term of every shard |
| It runs | The follower, without a tree | Two maxima. It rejects nothing and asks nobody after a restart. | Compare-and-set with ballots on six nodes |
| One absent machine and one old disk | The shard serves, from the witness's entries | It waits for the absent machine | It serves |
| Old disks that it tolerates | One for each shard, witnesses included | The same | One for each shard, and one of the register in the whole cluster |
| A failed follower | Costs nothing | Costs nothing | Stalls the shard until it is excluded |

Position witnesses came out of the model of log witnesses. An election needs two of the three replicas anyway, and any two such
pairs intersect, so a witness's vote decides nothing. It is needed only to tell a restarted replica what that may have forgotten. A position
suffices for that if two replicas have flushed it, because one of them is then present to supply the entries, unless its disk is old.

One witness is enough for safety. Two are needed so that the loss of one of three racks, with a replica and a witness, leaves a quorum.

## Models

`crates/testing/models/tests/replication/{witnesses,register,restart_rule}.rs`. Any member may be absent, restart, or return with any prefix of its log
and any earlier term. Safety is one leader for each term, and that it has all committed entries. Availability is checked in every reachable
state: all members lose power, each in turn stays down, and the others must commit an entry.

| Model | Campaigns | Restarts | Changes | States | In CI |
|---|---|---|---|---:|---|
| One position witness, with availability | 1 | 1 | 0 | 80,011 | Yes |
| One log witness, with availability | 1 | 1 | 0 | 230,589 | Yes |
| Two position witnesses, with availability | 1 | 1 | 0 | 768,522 | Safety only |
| Two log witnesses, with availability | 1 | 1 | 0 | 5,334,189 | |
| One position witness | 2; 1 | 1; 2 | 0 | 1,582,266; 3,233,782 | |
| One log witness | 2; 1 | 1; 2 | 0 | 4,330,729; 11,277,360 | |
| Two position witnesses | 2; 1 | 1; 2 | 0 | 24,841,831; 81,728,393 | |
| Position witnesses: none to two; two to none | 1 | 1 | 1 | 18,866,500; 19,790,575 | |
| Two to one; one to two | 1 | 1 | 1 | 15,250,486; 15,367,461 | |
| None to one and back; one to none and back | 1 | 1 | 2 | 4,678,007; 5,171,264 | |
| One to an excluded replica and back; two to an excluded replica | 1 | 1 | 2; 1 | 3,357,733; 14,579,629 | |
| `restart_rule.rs`, which has delayed responses: one position witness, with an old replica; with an old witness | 2 | 2 | 0 | 27,162,506; 21,346,406 | |
| The same with two | 2 | 1 | 0 | 12,369,951; 10,214,970 | |
| Register, with availability | 1 | 1 | 1 | 605,091 | Yes |
| Register with one old node of four | 1 | 1; 2 | 2 | 5,756,397; 25,524,334 | |
| Register | 2 | 1 | 1 | 38,223,462 | |

None has a violation. Each of these variants has one, which CI finds by breadth-first search:

| Design | Removed condition |
|---|---|
| Both witnesses | A commit needs a third voter. So does an election, or an old replica votes twice in one term. A restart needs two members of every quorum. A witness's response names the restarts that it knows. A witness counts toward the one old disk. |
| Position witnesses | A restarted replica takes the witness's position as its floor. A change needs a quorum of the old voters. For availability: a witness records only what two replicas have flushed. |
| Log witnesses | For availability: a witness supplies its entries. |
| No witness | Availability fails. |
| Register | A commit needs all voters. An exclusion is registered before the leader stops waiting. A member is registered only after the leader waits for it, and only if it has the log. There are two voters. A restarted voter needs another one, and reads the register's term. Terms come from the register. Any two of its quorums share two nodes, and one node at most is old. |

Two refutations that we expected failed, and taught something. With one log witness, a restart may ask a bare majority, because any two quorums of
three among four share two voters. And a log witness needs no floor, because it compares logs when it votes.

The models omit delayed responses for log witnesses and the register, the replacement of a member, eras, damaged
logs, and concurrent proposers of the register.

## Measurements of the designs

A throwaway prototype changed `Leader::advance_frontier` at commit `ae3e5183`. All figures are virtual milliseconds, and the median of seeds 1 to 3.

- The first two columns are from 4 shards at 10,000 operations/s with flushes of 10 ms. The next three have the same load and the nightly's
  flushes, with a median of 1 ms and a p99 of 8 ms.
- The stall is from the nightly reduced to 4 shards, 8,000 operations/s and an eighth of its faults, about 52 failovers. All 24 runs passed.
- *Two writes* is the flush followed by the [watermark](log-watermark.md). *One write* omits the watermark.

| Rule | Create p50, 10 ms | Cross-shard rename p50, 10 ms | Create p50 | Create p99 | Rename p50 | Stall p50 |
|---|---:|---:|---:|---:|---:|---:|
| No third party | 27.9 | 66.6 | 5.8 | 13.1 | 14.9 | 114.9 |
| Log witnesses, two writes | 29.6 | 74.2 | 5.9 | 12.4 | 15.0 | 115.1 |
| Position witnesses, two writes | 30.7 | 85.0 | 6.8 | 13.6 | 17.5 | 119.7 |
| Register, two writes | 31.2 | 73.2 | 7.9 | 27.0 | 22.7 | 116.3 |
| Log witnesses, one write | 16.6 | 38.1 | 3.3 | 8.7 | 9.2 | 109.3 |
| Position witnesses, one write | 18.9 | 44.0 | 4.2 | 9.3 | 11.3 | 111.9 |
| The same, with appends to the third replica still deferred | 19.1 | 47.6 | 4.6 | 11.2 | 12.4 | 111.8 |
| Register, one write | 18.9 | 42.2 | 5.1 | 17.4 | 13.6 | 110.1 |

The seeds differ by up to 7% for the creates' medians and the stall, and by up to 30% for renames on slow disks.

What the prototype omits:

- Third parties are timers in the leader. A witness takes a round trip and one durable write at a time, or two in turn if it has a log and a
  watermark. A compare-and-set takes two rounds of the fourth fastest of six nodes. They use no CPU time, send no messages and never fail, not
  even when the cluster loses power.
- Elections and restarts keep the rules without witnesses. The first commit of a term is only delayed, by one compare-and-set or by a witness's write.
- The register excludes a voter after 100 ms without progress and one compare-and-set, and includes one for free.
- No fault hits a follower alone, so the table lacks the register's stall of over 100 ms on each shard that loses one. The loss of a machine would stall three
  shards instead of one.

## Decision: two position witnesses

The register has twice the p99, because the slowest disk counts. It also puts a cluster-wide service into every failover, and one old disk of
that service is all that a cluster of any size tolerates.

Log witnesses are about 1 ms faster than position witnesses, and can replace an old disk. But they double the bytes that a leader sends, and need a
log, its retention for a lagging replica, and a second way of replicating, from a witness to a replica without a leader. A position witness is one
record, and its cost does not grow with the load. Waiting for the absent machine when a disk *is* old loses nothing.

The watermark stays. Omitting it would make sync creates 28% faster than without witnesses, but it weakens a promise: if two replicas have damaged
tails, and the third party that saw the commit is absent, the shard would serve without the entry instead of waiting (LOSS-21).

## The implementation

| Choice | Reason, and what was rejected |
|---|---|
| A witness is a state of `consensus::Node`, inside the ordinary `ServerCore`. | Transport, process ids, the freeze barrier, status, history and re-execution needed no second implementation. |
| `Membership` keeps witnesses in two sets of their own. | `voters` still means replicas with data, so repairs, digests, health and rebuilds needed no change. |
| Their indexes descend from 255. | The successor of `s0r1` stays `s0r3`, and replaced witnesses use up at most 127 indexes. A fixed boundary between the kinds would have misread a released shard that has used more than 128. |
| The stored form lists a witness as a learner that replaces itself, and counts its indexes in spare bits. | Manifests, entries and histories store a membership by position. No earlier byte changes, and no format needs a second decoder. |
| A witness needs no learner's phase. | The joint entry that includes it is committed with its record or with all three replicas, and that covers every earlier entry. |
| The record has one sector, and the owner another. | The plan had two alternating copies. Damage to the newer one would then leave an undetected old disk, where one copy leaves a detected empty one. |
| The record begins with the header of a log frame. | The drive labels such writes already, so the checker derives a witness's durable state as it does a replica's. |
| Witnesses do not count while a replica is excluded. | Both other replicas are then in every quorum, and a third voter would only be one more member that must be up. |
| One replica that has lost its data may count as one of the two members of a quorum in the restart rule. | An absent replica is no longer excluded. With the rule for five replicas, an empty disk would have waited for it forever, where the shard used to continue. An empty witness does not count, because a running leader refills it within 120 ms. |

One wrong step lost data. A damaged leader passes its damage on in a snapshot only if no member may still have a good copy, and an excluded member does not count. The first
version treated every silent replica of a shard with witnesses as excluded. In one of 17,000 seeds of `random_faults.rs`, one flipped bit then ended on all three replicas: the snapshot let
the shard commit again, and the replica with the good copy fell behind the log. A replica now counts as excluded only if the others formed a current quorum during its silence, as for a real exclusion.

**What gets worse.** While a replica is down, the shard needs both other replicas and one witness, and without witnesses it needs only the replicas. Excluding a
replica after a long absence would restore that, but would bring back the second problem above for long partitions. The agents replace a silent witness after 10 s instead.

### The cost of a commit

These figures are virtual milliseconds and the median of seeds 1 to 3, for 2 shards with 3,000 sync creates/s. Simulated leaders batch half of the time.
The seeds differ by up to 3% in the p50. Each row adds one change to the previous one.

| Rule | p50; p99 with flushes of 1 ms | Requests per second and shard | p50 with flushes of 10 ms | Stall p50 |
|---|---:|---:|---:|---:|
| No witnesses | 5.8; 13.1 | 0 | 30.6 | 114.4 |
| A witness is asked as soon as two replicas have acknowledged | 7.3; 14.2 | 453 | 36.4 | |
| The third replica gets 1 ms first | 7.4; 15.1 | 402 | 36.1 | 118.5 |
| Followers report their flush before the watermark | 6.6; 13.6 | 488 | 32.4 | 115.7 |
| A batching leader asks at most every 3 ms | 6.7; 13.4 | 398 | 32.1 | 116.1 |

With early reports, other timeouts for the third replica gave a p50 of 6.4 ms at 566 requests/s for none, 6.7 ms at 427 for 2 ms, and 7.0 ms at 342 for 4 ms.
With flushes of 0.1 ms, the timeout of 1 ms lowers the requests from 996 to 583 per second, and the p50 is 2.0 ms against 1.4 ms without witnesses.

We expected a healthy third replica to make witnesses nearly idle. It does not, because flush latencies have a long tail, and because a batching leader
defers the third replica's entries. The cost is bounded instead: from 1,000 to 20,000 entries/s, a batching leader sends 384 and 378 requests/s, and an idle one 18
(`requests_to_witnesses_do_not_grow_with_the_load`). Sending every append to both followers, so that no witness is needed, showed no gain in CPU time on real
processes, but those runs shared a busy machine and settle nothing.

On real processes, witnesses raise the servers' CPU time in the nightly by about a fifth ([witness-placement.md](witness-placement.md)). That load is light, so
leaders hardly batch, and each commit pays for a report, a request and a write. The share at ten times the load was not measured.

### Detection of restores

No layer can be deleted.

| Layer | Covered by witnesses? |
|---|---|
| The restart rule, for one old disk | It is the same rule. |
| Start records, for a shard on copies of all its disks | Only while an intact witness answers. They remain for a copy of the whole cluster, and for small clusters. |
| The LSNs that other shards have seen | The same. |
| Eras and hashes of histories, for a forced start | No. A forced start overrules the witnesses, whose position is then of an earlier era. |

Witnesses add a case that no layer had: the rollback of all replicas' filesystems (LOSS-23, LOSS-42), and a chain of restored shards (LOSS-54).

The first version simply kept a witness's position as a floor, which no restored replica reaches. It was safe, but eight rows of `restored-shard.scenario` showed
what it broke: the shard elected no leader, so the documented `cluster accept-rollback` did nothing. Now a witness is no floor once every replica has answered, and
the leader reports an ordinary rollback. That needs a second value in the record, the frontier:

- The recorded position proves nothing. If one of its two replicas returns old before the commit, the shard may rightly continue without that entry.
- The witness keeps the frontier with the highest LSN of an era, not the highest position, so the restored leader's own records do not erase the evidence.
- That leader sends no frontier. Otherwise the current disks would lack one of its entries when the operator puts them back, and would look restored.

The three bugs remain for shards without witnesses, which includes their reproducers, and for a rollback that includes every witness. A witness that is absent at the restart
reveals the loss only when it returns, and the shard serves until then.

## Sweeps

All have two witnesses for each shard, or in a third of the seeds of the first two rows one.

| Run | Seeds | Failures |
|---|---|---|
| `random_faults.rs` | 10,000 to 30,000 | Seed 17111, the damage that is described above |
| `simulation-witnesses.toml` | 0 to 60, 100 to 400, 1,000 to 1,400, 3,000 to 3,060 | None |
| `simulation.toml` with witnesses in every shard of three | 1,000 to 1,300, 2,000 to 2,500, 3,000 to 3,300 | Seed 2330: requests took every pending read of an overloaded leader, so its snapshot stalled. A snapshot may now exceed that limit. |

Only the last range of the last two rows ran after both fixes.

## Serving without an operator: one run of each case

A release build of `b97cec19`, from before its last rebase, ran on four cores of a machine with a load average of 40 to 190. The table has every attempt.

| Case | Result |
|---|---|
| `site-outage.toml`, simulated | Passes. Every shard serves 0.35 s after power, and all members are healthy after 33 s. An earlier attempt was stopped after 400 s of wall time. |
| `site-outage-old-disks.toml`, simulated | Passes. |
| `site-outage.toml` on 16 agents, with 3,000 operations/s, 400 clients and a million files | Passes on three cores, with service after 4.9 s. |
| `site-outage-old-disks.toml`, likewise | Misses with 5.5 s on three cores, with 21 s of starvation. Passes with 3.7 s on four. Neither has a violation or a timeout. |
| An excluded follower and a lost leader | Passes on both drivers. |
| A follower that pauses for 2 s | Catches up in 1 s without a snapshot, at 65,000 creates/s. |
| A snapshot of over 1 GiB; a buffered write of 1,500 MiB to `disk serve` | Both pass. |
| A leader that loses 5% of its messages | The p99 afterwards is 8.2 ms in the simulator. On processes it misses its 50 ms with 154 ms at a load average of 180, and passes with 19 ms at 40. |
| A leader with a third of a core | No handover in 40 s at a load average of 180, where no peer had idle time. At 40 it hands over after 4.0 s. |
| A leader whose reads stall | Passes with a p99 of 29 ms ([leader-health.md](leader-health.md)). |
| mkdir beside a full shard; beside a dead one | 0 of 40 and 0 of 200 fail. With 17 transactions in doubt, all 7 directories that have one cannot be listed. |
| A tree of depth 12 with 3,840 files on 16 shards | Without the worst shard other than the root's, 344 of 384 paths resolve. The largest shard has 1.25 times the mean. |
| Seeds 4300000 to 4300499 | All pass. |

On an idle VM with 32 cores, a nightly of 94 failovers ran alternately at `122832d0` and `5d211938` with seeds 51 to 53. The median stalls were 140.1, 130.9 and 129.7 ms, against 126.7, 127.7 and 128.4 ms.
[table-copy.md](table-copy.md) has the rebuild of 187.5 million files.

## What remains

- A healthy shard still asks a witness for many commits. A timeout for the third replica that follows the measured flush latencies would ask less often.
- No model has eras together with witnesses, or the frontier. The simulator and `scenarios/witnesses/` cover both.
- A shard gives up on witnesses after 127 of them, because an index is never used twice. Reuse would need a generation in the cluster map and in the record.
- A witness has no start record. With one, its answer could show that a shard's history is current although one replica is absent and another is a copy. Such a shard now
  waits for the other shards, and begins an era.
- If position witnesses prove too slow on slow disks, log witnesses need another record and the supply of entries.
