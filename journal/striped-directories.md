# Striped directories

All entries of a directory were on one shard, so 4,000 clients that checkpoint into one directory got the creates of one
leader thread. Spreading names by a hash is easy. The decisions were how a client finds a name's stripe, how a read sees all
stripes at one instant, and what the directory's times are. Options without numbers were rejected on paper.

## The layout is in the id

| Option | Cost |
|---|---|
| A layout record, cached by clients | A round trip to one hot shard per client, a redirect for a cold cache, and a mutation whose reply record could be on either of two shards |
| A stripe count in entries and attributes | Those types are stored in logs and histories, so each needs a second variant. A caller that has only the id still needs a lookup. |
| The count in the id, and stripe ids derived from it | One bit of the inode number, up to 4,095 skipped ids per striped directory, consecutive shards, and no restriping |

The third needed no new operation, result, effect or record. `origin_shard` stays a pure function, so relays, the mount, path
resolution, backup and replay needed almost no change. A first sketch took 12 bits from the top of the number. That left 39
bits, and one restart of a shard can skip 2^39 numbers. Using an aligned granted id takes them from the bottom instead.

Ordinary directories pay one bit test per name. A build with the layout decoding and the snapshot timers compiled out made
185,000 creates/s (182,000 to 211,000) and 600,000 lookups/s (497,000 to 614,000), against 189,000 (181,000 to 197,000) and
537,000 (502,000 to 604,000) with them: three alternating runs on 32 cores, whose ranges are too wide to show a difference.
With 16 stripes the same machine made 770,000 creates/s. What limits that rate was not profiled.

## Atomic reads

Creates on different stripes are independent, so a read must not contain a create and miss an earlier one elsewhere.

| Option | Result |
|---|---|
| Read every stripe twice and compare | Never finishes under continuous creates. |
| A read-only transaction | Blocks creates for 16 flushes in turn, stores each page in a reply record, and holds its locks through a failover. |
| Execute creates but delay their replies during the read | Two concurrent readers can each see a create that the other misses, so one must abort anyway. |
| In-memory locks, taken by the client | A slow client blocks the directory, and 4,000 readers starve the writers or deadlock with them. |
| In-memory locks, taken by the leader of stripe 0 | Chosen: one snapshot at a time serves all waiting readers. |

The stripes send their contents in the second step, not the first. Contents must wait for a flush, and in the first step that
wait would have been under the lock. A lock has an id because a delayed request can take it again after it has expired.

The simulator found one bug in 2 of the first 500 seeds: the probe of stripe 0 is not a message, so nothing repeated it after
the scheduler had abandoned it, and every later read timed out. Each phase now has a timeout. The probe had waited that long
because it queued by age behind renames of one contended name. A snapshot now goes first, and the pause between snapshots
protects the writers.

A lock must not wait while later stripes are locked, or it deadlocks with a rename. The first version therefore fell back to
locking in shard order, which waits for one transaction per stripe in turn. With 8,000 renames outstanding on an overloaded
machine, one `stat` took 11 s. A fence lets all those transactions end together, and stops no create. This is the simulator
with 16 stripes, 20,000 sync renames/s, 5,000 creates/s and 200 readdirs/s for 2.5 s, seed 1, as p50 and p99:

| Fallback | readdir | create | rename |
|---|---|---|---|
| Lock in shard order | 108 ms, 236 ms | 3.8 ms, 80 ms | 11 ms, 101 ms |
| Fence, then lock all at once (chosen) | 19 ms, 42 ms | 3.4 ms, 8.6 ms | 12 ms, 30 ms |

Shard order remains as the last resort, because a transaction can begin on a shard that has no stripe and so no fence.

What snapshots cost the other operations across failovers was also simulated: 50 faults of `striped-directory.toml`, 400
clients, seed 1.

| Load | Healthy latency p50, p99 | All operations p99, maximum |
|---|---|---|
| 8,000/s with 1,600 renames/s, no read of the directory | 0.8 ms, 14 ms | 1.0 s, 2.2 s |
| The same with about 170 such reads per second | 0.8 ms, 18 ms | 1.2 s, 2.5 s |

## Times

The latest ctime of any stripe is not enough: a create whose time is behind another stripe's would leave the directory's ctime
unchanged, even with perfect clocks, and a cache that validates by ctime would be stale. Adding the number of changes in
nanoseconds makes every change visible. The times then run ahead by 1 ms per million changes.

## The load

At first every arrival became a lookup of the shared directory until its id was known. On an overloaded machine, 235,000 of
the first 239,000 operations were pending after 3 s, all addressed to the root's shard. One search at a time replaced that.

## Overlapping outages

At 80,000 operations/s and 400 failovers, the simulator had 5,303 timeouts with seed 1. That run is too slow to iterate on. These
settings keep its faults and its 80 readdirs and 0.8 setattrs of the directory per second, and time out within 30 simulated seconds:

```text
--set load.ops_per_s=600 --set load.clients=20 --set load.watching_clients=0 --set load.striped_change_percent=4.4
--set 'load.mix_percent={create=12,unlink=8,setattr=3,rename=60,getattr=3.7,readdir=13.3}'
```

In seed 3, 603 readdirs, 23 getattrs and 6 setattrs of the directory timed out, and no operation on a name. On average 2.3 to
2.8 of the 16 shards are down. All are up only for 0.1 to 0.7 s at a time, usually seconds apart. The coordinator wasted these
intervals in four ways:

| Cause | Change |
|---|---|
| A snapshot answered about 50 listings, or 0.6 s of arrivals, so the backlog grew. | The batch grows with the age of its oldest reader. A stripe scans it in steps, and a read that times out resets the size. |
| After a drain had timed out, the coordinator paused for 1 s or more. | After a failed attempt it pauses for one lock timeout. |
| Each outage doubled the time for which the next attempt blocks creates, and so the pause. | A timeout doubles only if the same stripe is late twice in a row. |
| A failover during a drain lost a fence, which led to the slow locking in shard order. | It drains a second time first. |

The changes were measured only together. The runs were stopped after 29 to 46 simulated seconds, because the checker, which
keeps each version of each pending page, reached 11 GB in this small directory.

| Seed | Before: timeouts, listings answered, time | After |
|---|---|---|
| 1 | 0, 1,868 (median 10.1 s), 34 s | 0, 2,940 (median 3.1 s), 46 s |
| 2 | 344, 425, 30 s | 274, 1,969, 30 s |
| 3 | 632, 83, 29 s | 0, 2,449, 36 s |

The rest is a limit of the design. From 1.2 s to 20.8 s of seed 2, all shards are up only for 70 ms and 126 ms. In the first
run of seed 3 they never are from 4.6 s to 24.6 s. A snapshot without clocks must block the available stripes until it has heard
from the others, and meanwhile five failovers per second lose the locks in memory. Two designs would end that, and neither is built:

- A new leader could confirm a lost lock by comparing the stripe's change count. The coordinator's own shard, however, fails
  every 3 s here, which is about as long as a drain and a lock take across outages.
- A starving read could become a transaction, whose locks are in the log. A setattr of the directory is one, and shows the cost.
  They run one at a time, and their median latency was 10 to 13 s. In 20 to 30 s at 3,000 operations/s, 0.8 of them per second raised
  the slowest create from 2.1 s to 4.4 s. They would have to be batched.

On real processes, other programs kept the load average of 32 cores above 100. Two runs at 80,000 operations/s got about 10 cores,
fell behind and were stopped. At 10,000 operations/s there were 410 failovers, no violation and 6,739 timeouts, with 142 s of
starvation in 160 s and 103 spurious elections. The simulation at full rate was not completed again. At 4,000 operations/s, seed 1
passed before the changes, with a maximum latency of 8.2 s. Afterwards its schedule differs: it has no timeout and a maximum of
14.9 s, but one fault stays ineffective, which leaves 398 failovers.

### Replacing the deadline

The campaign demanded an answer within 20 s, although some stripe can be down for longer. It now allows 300 s and no timeout, and
limits the *stripe wait* to 1 s: the longest uninterrupted time for which a call waited while all its shards were available.
A first version summed all such times of a call. Reads stayed below 0.8 s in that sum at the full rate, but setattrs reached 3.0 s
over 31 s, in which many intervals are shorter than one transaction. That run also failed the final measure, through a
[real fault](transaction-routes.md#what-failed). With that fixed, seed 1 passes in the simulator, with a stripe wait of at most 326 ms.

### On real processes

The net latency is limited to 20 s again, which bounds the operations on single names.
These were its first runs, with seed 1, on VMs with 8 cores each and busy hosts. No completed check found a violation or a timeout.

| Machines | Faults | Slowest, net | Stripe wait, p50; maximum | Result |
|---|---|---|---|---|
| One | All | | | The checker ran out of memory |
| One | A quarter | 5.3 s | 1.2 s; 1.6 s | `inconclusive`: the stripe wait, and 97.9% of the load offered |
| Three for servers and two for the load, with `--inventory` | All | 9.3 s | 1.5 s; 3.9 s | `inconclusive`: only the stripe wait |

In the last run, calls on all stripes waited for up to 99 s. The oldest were answered only in the 3 s after the last fault. A wait of 99 s leaves
8,000 listings, a batch holds at most 1,500, and each batch makes 16 stripes scan and send 32,768 entries. The simulator charged no time for that.
We guessed that such batches do not fit between two outages.

### Tracing the stripe wait

That guess was wrong. A temporary log line for each phase of the coordinator and each setattr showed a snapshot that answered 4,509 reads
with 659 different pages in 58 ms. A scan takes about 0.4 µs per entry on each stripe, and the coordinator at most 0.3 µs. The floor for 20 s of backlog is
therefore about 0.1 s of reads, plus 16 setattrs of 14 ms, each three flushes in turn: 0.35 s. Sharing overlapping pages was not built. The time went here:

| Observation on processes | Change |
|---|---|
| For 3 s after the last outage, reads that were 20 s old still arrived, about 300 per snapshot. They waited for credits behind the whole backlog of shard 0. | *Priority:* after a failover, calls on all stripes get credits first. |
| A waiting read held its credit for up to 320 ms, again after each failover of shard 0. | *Acknowledgement:* a delayed read returns it at once. |
| 11 setattrs took 986 ms, because a snapshot and a burst of renames ran between any two. | *Admission:* a fence admits delayed setattrs, and adds at most 50 ms to the pause. |
| A setattr has four availability checks, and would then lock every stripe during an outage. This one is from the code. | *Checks:* a failover resets their count. |
| The load's seven mkdirs of the shared directory took 1 s in turn, although six fail. | Those fail on their origin. Only a unit test measures this and the next change. |
| Repeated failovers of one stripe raised the lock timeout to 400 ms. | A stripe with a new leader does not count as late twice. |

The variants were switches in one build, in the simulator with CPU time, which now charges for the pages of stripes. *Reads* is the campaign of
`delayed_reads_of_all_stripes_do_not_wait_for_credits`. *Setattrs* has 8 stripes, 1 ms links, 1,750 renames/s, 120 getattrs/s and 5 setattrs/s of the directory, and
two overlapping outages of 5.5 s in all. The figures are the maximum stripe wait in ms, for seeds 1 to 3 or 1 to 5.

| Variant | Reads | Setattrs |
|---|---|---|
| None of these | 753, 813, 751 | 2,919, 3,344, 2,804 |
| Acknowledgement alone | 762, 775, 751 | |
| Priority alone | 336, 318, 396 | |
| Admission alone | | 1,279, 1,223, 1,101 |
| Checks alone | | 2,603, 5,436, 2,485 |
| No fetches alone | | 3,297, 3,162, 3,409 |
| Acknowledgement, priority and admission | | 1,061, 1,430, 939, 906, 2,622 |
| **Those and the checks** | 269, 314, 427 | 1,171, 2,210, 1,051, 1,139, 1,017 |
| Those four, and no fetches | 325, 287, 295 | 1,305, 2,554, 1,624, 1,636, 1,845 |

The acknowledgement and the checks gain nothing measurable here, where no long series of outages overlaps. They stay for that case: with priority alone,
thousands of reads that wait for another stripe would hold all credits of shard 0. With the campaign's full load and only its power loss of the cluster, on 32
simulated cores, the maximum fell from 1,017 and 1,080 ms to 723 and 635 ms, for seeds 1 and 2.

The runs on processes shared 24 cores with builds and simulations, so they are no fair comparison. **The whole campaign has not passed yet.**

| Build, seed | Starvation | Stripe wait p50, maximum | Result |
|---|---|---|---|
| Before, 1 | 23.6 s | 416 ms, 2,332 ms | `inconclusive` |
| After, 1 | 1.8 s | 122 ms, 1,290 ms | `inconclusive`: only the stripe wait. Not traced, but its p99 of 1,147 ms means that reads missed too. |
| After, 1, a quarter of the faults | 0.4 s | 160 ms, 590 ms | `pass` |
| Before, 1; after, 1, 2 and 2 | 112 s in the one that reported it | | Their checks were stopped, for time or memory. |

With a quarter of the faults and CPU time, the simulator passes before (656 and 727 ms) and after (581 and 616 ms).

| What failed | Result |
|---|---|
| *No fetches:* a setattr predicts its locks without its 15 fetches in turn | Slower, as above. Probably a new leader then chooses routes before it has counted any reads, and the two routes deadlock. Removed in d41a0ed3. |
| Every new fence admits setattrs | They used up an interval of 1.3 s, and 18,000 reads got no snapshot. Reads now go first. |

Two limits remain. The intervals in which all stripes are available become much rarer when processes wait for cores: gaps were at most 14 s in the simulator,
16 s with 11 s of starvation, and over 100 s with a load average of 55 on 24 cores. Such a gap leaves 80 setattrs, which need over 1 s at the floor. Only one transaction
for several calls would remove that, and it needs a new stored format. The checker's time and memory also grow with the pending listings times the mutations: after that run it had
reached 52 GB in 7 minutes, and was stopped.

### Concurrent time changes

A trace of seed 1 on a busy machine showed that setattrs starved for the whole run, although reads did not. About 55 were left for the interval after the
cluster's power loss. Their 15 fetches in turn ended after 0.55 s. Each then took up to 200 ms while the servers had a backlog, and 11 ms afterwards: 2.2 s in all.
Several first attempts aborted, probably because they asked for a provisional reply of an earlier term. Clients now send these calls as sync.

| Option | Result |
|---|---|
| One transaction for several calls | Not built: it needs new stored records and entry labels. Only this would help a backlog of chmods. |
| Pipelined prepares with exclusive locks | Not built: a vote would depend on an undecided transaction. |
| Shared locks on the hidden stripes, if only times change | Chosen: ordinary two-phase locking, and no new message. The change count of stripe 0 cancels the others modulo 2^32. |

These are the maximum stripe waits in ms for the campaign of `delayed_time_changes_of_a_striped_directory_run_concurrently`, where about 200 setattrs wait.
Each row adds to the one above. The parts of the second row were measured only together.

| Variant | Seeds 1, 2, 3 |
|---|---|
| Before | 2,169, 2,224, 2,108 |
| Shared locks, stripe 0 decides, no fetches, no fence, sync calls | 830, 830, 346 |
| All overdue holders are wounded, not only the one that a call waits for | 629, 436, 261 |
| No rename wounds a delayed time change. One older rename had aborted about 200 in turn. | 225, 336, 261 |

**On 32 idle cores, `198a4dcd` passed with seeds 1, 2 and 3,** with a stripe wait of at most 621 ms. The earlier runs below all missed. Each shared the machine with builds and tests, at load averages of 45 to 135, so these are no comparison.

| Build, seed | Cores | Starvation | Stripe wait p50, p99, maximum in ms |
|---|---|---|---|
| Before, 1 | 24 | 58.9 s | 832, 1,344, 2,221 |
| Before, 1 | 24 | 34.0 s | 502, 889, 2,169 |
| After, 1 | 32 | 105.6 s | 2,869 for all three, with 89% of the load offered |
| After, 1 | 32 | 60.4 s | 1,753, 1,786, 1,806 |
| After, 2 | 32 | 31.2 s | 520, 967, 1,379 |
| Intermediate, 1 and 1; after, 2 | 32 | | Stopped, because the load fell behind |

The completed runs after the change were not traced, but in seed 1 the median shows that reads miss. In the earlier trace, the first snapshot after the cluster's
power loss ended after 0.84 s: 0.32 s for a probe, 0.16 s for an expired lock timeout and a second probe, 0.13 s for locking and a drain, and 0.22 s for reading.
Fencing at the probe, and a longer first lock timeout, are untried.

### The checker's memory

On real processes, the checker exceeded 28 GB and was killed. It kept each version of each pending page of a stripe as a whole. It now
keeps the differences. With the settings above and a fifth of the faults, the simulator's peak memory fell from 1,423 MiB to 496, in one
run each. In the run with an inventory, neither checking machine used more than 4.3 GB.

A history in which reads waited for 125 s still took 50 GiB and 234 s. We blamed the pages again, and that guess was wrong. A profile of the page faults
showed growing lists of versions: each caller's pending getattr had one for every mutation. These are single runs on that history, on a busy machine.

| Variant | Peak memory | Time |
|---|---|---|
| Listings share one list of the stripe's changes, and a version holds its result inline | 68 GiB | Stopped after 150 s |
| Also, getattrs of all callers share their versions | 5.7 GiB | 150 s, including a pause of about 20 s |

## Contended names

Seed 141 of a sweep with 90% of the load in one striped directory timed out, and the shipped profile was then limited to 10%
conflicts. That removed coverage without showing that the test was wrong. The seed offers 100 renames/s of the directory's two
contended names, with 5 ms flushes and 2 ms links. They must run one at a time, and about 55/s completed. With every readdir and
getattr replaced by a lookup it has 60 timeouts, against 1 with them, so snapshots are not the cause. At a quarter of the rate it passes.

Without the limit, 149 of the seeds 0 to 149 pass. Two profiles now cover 90% conflicts: at the full rate on faster hardware,
and at a quarter of it on any. Their seeds 100 to 159 pass.
