# Who decides a transaction, and in which order it prepares

## Problem

Net of the outages of its own shards, the slowest operation of the simulated nightly took 2.4 s. The target was 1 s. With hot
directories and slow links, transactions also queued without any fault. Following the lock waits of the slowest calls showed:

1. The highest shard decided, so a popular directory on a low shard always had a prepare in doubt. Its readers waited for
   every outage in the cluster, and readers and transactions took turns.
2. A transaction on four shards held its first locks while it met one outage after another. Nobody could abort it, because its
   vote had not reached the deciding shard.
3. A setattr of a directory with 16 stripes took 16 flushes in turn, and rarely fitted between two outages.

## The floor

A call that reads an object in doubt needs the outcome, which only the deciding shard has. Serving the old value until the
decision arrives only moves that wait to another participant. The nightly keeps a whole shard down for 1.0 to 1.15 s, and that
is not the reader's own shard. **So no design here can stay below 1 s, and the target is missed.** The net latency
deliberately counts such waits in full, because subtracting them would hide convoys.

## Measurements

All runs are simulated, with the fault counts 40, 8, 8, 8, 5, 2 and 1. The *reduced nightly* keeps the nightly's rate of
transactions and drops most other operations: 12,000 operations/s, 1 million files and this mix.

```text
load.mix_percent={rename=20,mkdir=6,rmdir=3,link=3,readdir=10,getattr=18,create=20,unlink=15,lookup=5}
```

The variants were switches in one build. The columns cover seeds 1 to 8.

| Variant | Slowest net, median and range, s | Operations over 1 s |
|---|---|---|
| Before | 1.98 (1.33 to 3.07) | 755 |
| Wounds alone | 1.98 (1.48 to 2.13) | 798 |
| Wounds and parallel prepares | 1.92 (1.10 to 2.05) | 646 |
| Wounds, and the contended shard decides | 1.13 (1.09 to 1.49) | 304 |
| **All three** | 1.17 (1.05 to 1.26) | 200 |
| All three, but the fetch of a retry ignores overdue locks | 1.17 (1.05 to 1.33) | 480 |

The guess that parallel prepares would shorten this tail was wrong: few transactions have four participants, and the choice of
the deciding shard gives nearly all of the gain. They decide the *reduced striped campaign* instead, which has 8,000 operations/s
with the full rate of renames and of calls on all stripes. Both rows have the other two changes, on seeds 1 to 5:

| Prepares | Slowest call on all stripes, net, s | Slowest call, s |
|---|---|---|
| In turn | 2.5, 2.9, 7.1, 5.0, 25.0 | 12.2, 17.6, 11.8, 15.0, 27.9 |
| **Parallel** | At most 1.04 | 11.4, 7.0, 9.6, 7.9, 11.0 |

Both designs stay in the code: with up to three participants they send the same messages.

The *hot load* is the reduced nightly for 6 s without faults, with 20,000 files, a Zipf exponent of 1.3 and links of 20 ms.

| Variant, seeds 1 and 2 | p99, s | Slowest, s |
|---|---|---|
| Before | 1.88, 4.06 | 11.4, 15.1 |
| Wounds alone | 2.04, 1.87 | 14.1, 15.4 |
| Wounds, and the contended shard decides | 1.10, 0.94 | 8.2, 5.4 |
| All three | 1.20, 0.81 | 6.2, 5.5 |
| **Without the rule for overdue holders below, and with immediate wounds** | 0.64, 0.61 | 3.1, 4.1 |

### At full size

`flushline sim campaigns/nightly.toml` passes with the final code. For seeds 1 to 3 the slowest operation takes 2.01, 2.17 and 1.32 s
net, and 3.7, 4.0 and 4.2 s with its own outages. A build that still let any waiter wound a transaction with three participants had
1.16 s with seed 1, but [failed the rename storm](#what-failed), and it differs in unrelated changes too. The final maxima are
[two outages in series](speed-targets.md#the-slowest-operation). A longer timeout for such waiters might satisfy both campaigns, and was not tried.

## The form of parallel prepares

A transaction is named by its first prepare, which must be saved before any other shard stores that name. So the first
participant prepares alone, and only the middle ones overlap. Letting the deciding shard name the transaction would save one more
flush. It was rejected on paper: it needs presumed aborts instead of the retirement bounds, and a second stored format.

The model now has wounds and the parallel route. All features at the largest bounds did not finish in 200 s, and the serial route
with wounds alone has 8,170,375 states. Four searches therefore limit different things:

| Search | States per origin |
|---|---|
| Serial, two failovers | 520,259 |
| Serial with wounds, one failover | 697,316 |
| Parallel with wounds, two failovers, one transaction | 766,118 |
| Parallel, two transactions, no failover | 52,821 |

The model has no timers, so it does not show that wounds end every deadlock. The mutant `no-wound` and the simulator cover that.

## What failed

| Tried | Result |
|---|---|
| A shard with an overdue holder always decides | It doubled the hot load's p99 in one seed (1.20 s against 0.66 s) and gained nothing elsewhere. Removed. |
| The origin waits for its own overdue holders before it proposes | 200 slow operations, against 244 without it. Within the noise, so removed. |
| The first participant may add shards | The reduced nightly gave the same figures in all eight seeds. Removed. |
| Old readers go ahead of older transactions | 197 slow operations against 200. Not kept. |
| No waiter ever gives up its queue position | 156 slow operations, but one seed took 2.26 s. Not kept. |
| Deadlocks end only at the wound's timeout | Two hot names on two shards deadlocked so often that one seed of the embedded campaign timed out. A wound at the moment of the wait took the geometric mean of the p99 on that profile from 49 to 31 ms; shard order alone has 38 ms. |
| Any waiter wounds a transaction with three participants | The rename storm's chains broke after 100 ms, since most of its renames have a third shard for the replaced inode. Only 1 of 5 faults met a chain of depth 8. On the default route, only reads and single-shard calls wound now. That has a price: the reduced nightly then took 1.11 to 1.46 s in five seeds. |
| A younger rename wounds a parallel route that a lower shard decides | A setattr on all stripes was aborted twice or more, and fetched 15 stripes again each time. A backlog of them took 100 ms each, and outlasted 1.27 s of availability. Age now decides. |

Chains in popular directories break by design, so the workload's `ordered_chain` prefers unpopular ones. The storm's first fault then
meets chains of depth 14 and 15 in the simulator, as before.

## The nested move

A directory move fetched one ancestor per round trip, 2,048 of them at the depth limit, and began again after each failover. The
workload had been reduced to two shards for that. A fetch now returns all ancestors on its shard. With four shards again,
`full-coverage.toml` reaches `ELOOP` in the simulator, and its nesting client has no timeout.
