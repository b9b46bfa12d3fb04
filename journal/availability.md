# Serving from a majority while one disk may be old

**Status:** decided and modelled, not built. The [plan](#plan) lists the steps.

## The problem

A shard of three stops in two cases in which plain Raft serves.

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
| No witness | Availability fails, as it does today. |
| Register | A commit needs all voters. An exclusion is registered before the leader stops waiting. A member is registered only after the leader waits for it, and only if it has the log. There are two voters. A restarted voter needs another one, and reads the register's term. Terms come from the register. Any two of its quorums share two nodes, and one node at most is old. |

Two refutations that we expected failed, and taught something. With one log witness, a restart may ask a bare majority, because any two quorums of
three among four share two voters. And a log witness needs no floor, because it compares logs when it votes.

The models omit delayed responses for log witnesses and the register, the replacement of a member, eras, damaged
logs, and concurrent proposers of the register.

## Measurements

A throwaway prototype changed `Leader::advance_frontier` at commit `ae3e5183`. All figures are virtual milliseconds, and the median of seeds 1 to 3.

- The first two columns are from 4 shards at 10,000 operations/s with flushes of 10 ms. The next three have the same load and the nightly's
  flushes, with a median of 1 ms and a p99 of 8 ms.
- The stall is from the nightly reduced to 4 shards, 8,000 operations/s and an eighth of its faults, about 52 failovers. All 24 runs passed.
- *Two writes* is today's flush followed by the [watermark](log-watermark.md). *One write* omits the watermark.

| Rule | Create p50, 10 ms | Cross-shard rename p50, 10 ms | Create p50 | Create p99 | Rename p50 | Stall p50 |
|---|---:|---:|---:|---:|---:|---:|
| Today | 27.9 | 66.6 | 5.8 | 13.1 | 14.9 | 114.9 |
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
- Elections and restarts keep today's rules. The first commit of a term is only delayed, by one compare-and-set or by a witness's write.
- The register excludes a voter after 100 ms without progress and one compare-and-set, and includes one for free.
- No fault hits a follower alone, so the table lacks the register's stall of over 100 ms on each shard that loses one. The loss of a machine would stall three
  shards instead of one.

## Decision: two position witnesses

The register has twice the p99, because the slowest disk counts. It also puts a cluster-wide service into every failover, and one old disk of
that service is all that a cluster of any size tolerates.

Log witnesses are about 1 ms faster than position witnesses, and can replace an old disk. But they double the bytes that a leader sends, and need a
log, its retention for a lagging replica, and a second way of replicating, from a witness to a replica without a leader. A position witness is one
record, and its cost does not grow with the load. Waiting for the absent machine when a disk *is* old loses nothing.

The watermark stays at first, which costs the nightly's sync creates 17% and its stall 4%. Omitting it would make them 28% faster than
today, but it weakens a promise: if two replicas have damaged tails, and the third party that saw the commit is absent, the shard would serve without
the entry where today it waits (LOSS-21). Step 8 recovers the 17% without that.

### Rules

- A shard of three replicas has two witnesses, each on a machine without another member of the shard, so the cluster needs five machines. With four it
  has one witness, and with three none. No failure domain has two witnesses. A shard of five keeps its rule, which already serves with four.
- A witness is a member with an index, a process and a disk of one record, so identity, processes, faults and replacement apply as they are.
- A commit and an election need two replicas and a third voter. Pre-votes and read rounds need two replicas, as today.
- The leader sends a witness the position that two replicas have flushed, if the third has not, and otherwise with each heartbeat.
- While a shard has witnesses, no replica is excluded, which is what fixes the second case. A witness that has been silent for 1.5 s is.
  When the last one is silent, the shard returns to today's rule in the same change.
- The restart rule is unchanged: every quorum must have two members among those that answered.

**What gets worse.** After the loss of a rack, the shard needs both other replicas and its remaining witness. Today the failure of that witness's machine
would not matter. The agents should therefore replace a silent witness after seconds, which copies nothing.

### Detection of restores

No layer can be deleted.

| Layer | Covered by witnesses? |
|---|---|
| The restart rule, for one old disk | It is the same rule. |
| Start records, for a shard on copies of all its disks | Only while an intact witness answers. They remain for a copy of the whole cluster, and for small clusters. |
| The LSNs that other shards have seen | The same. |
| Eras and hashes of histories, for a forced start | No. A forced start must also overrule the witnesses, whose position is then of an earlier era. |
| The rollback of all replicas' file systems, which nothing detects today (LOSS-23, LOSS-42, LOSS-54) | Yes, if one witness was not rolled back and answers within the restart's timeout: its position is a floor that no replica reaches. |

## Plan

Steps 1 to 4 change nothing for a shard without witnesses, so each can land alone.

| Step | Files | Change | Tests |
|---|---|---|---|
| 1 | `protocol/src/membership.rs`, `consensus/src/{membership,payload,validation}.rs`, the store's manifest | `Membership` gains the set of witnesses. It is stored by position in log entries, manifests and histories, so the old layout needs a decoder. `has_quorum` requires two replicas, and `has_in_every_quorum` replaces the arithmetic in `restart.rs`. | `tests/formats.rs`, `tests/released_data.rs` |
| 2 | A new `consensus/src/witness.rs`, `protocol/src/consensus.rs` | The witness: it answers `RecordPosition` and `RestartQuery` only after a write with FUA, alternating between two checksummed sectors. A blank or damaged disk answers as a member without data. It names processes as `processes.rs` does. | Crash states of the record |
| 3 | `consensus/src/{leader/mod,leader/peer,leader/reconfiguration,election,restart,read_rounds}.rs`, `health/mod.rs` | The rules above. `advance_frontier` counts witnesses, and `leader/deferral.rs` stays. A witness's answer is a floor, but never a candidate's rank or a verified copy for `SpaceQuery`. Health compares replicas only. | `tests/replication/`, with witnesses in `random_faults.rs` |
| 4 | `checker/src/audit/{membership,elections,restart,flushed_log}.rs`, `faults/src/mutant.rs` | The checker derives a witness's durable position from its drive, and requires three voters for each commit and election. Mutants: commit with two, elect with two, witness answers before its write, floor ignores witnesses. | Each mutant is detected |
| 5 | `protocol/src/cluster_map.rs`, `server`, `sim/src/cluster/{mod,members,machine}.rs`, `testbed/src/machine/`, `campaign/src/fault/` | A member record has a kind, and clients and relays skip witnesses. `target = "cluster"`, `"machine"` and `"domain"` include them, and `disk = "old"` counts them toward the minority. | `campaigns/site-outage.toml`, a second campaign with old disks, a scenario for the second case |
| 6 | `control/src/rebuild/`, `operator/src/{placement,status,resumption,machines}.rs` | Agents place witnesses, replace a silent one, and move them for a drain. `cluster status` names a shard without them. `resume` and `force-start` ignore them. | The simulation of agents |
| 7 | `control/src/control_core.rs`, `CHANGELOG.md` | **Upgrade.** An existing cluster starts with today's rule. Its agents see shards with fewer witnesses than the machines allow, and add both as learners and promote them in one joint change, which is the model's "none to two". Nothing is converted and no operator is needed. | A cluster that `122832d0` wrote survives the site outage after its upgrade |
| 8 | `store/src/store/watermark.rs`, `consensus/src/follower.rs` | A follower reports its first flush too, so that the witness's write overlaps the watermark. Not measured. The row for log witnesses with two writes has the same two writes in turn. | The nightly's stall and latency |

If position witnesses prove too slow on slow disks, log witnesses need only another step 2 and the supply of entries.
