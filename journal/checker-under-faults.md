# The checker under faults and a backlog

## The problem

In `nightly-10x.toml` on 32 cores the checker took 19 µs of CPU time per operation, where 6 are available. It paused during the load, and
then needed 82 s on cores that were 67% idle ([time-tables.md](time-tables.md)). The aim was 3 µs, and a verdict a few seconds after the load.
**Both are missed:** see the measurements and what remains.

## The causes

Three histories served as inputs: a simulated one with 16 shards and 12 faults (3.4 million operations), a real one with 4 overloaded
shards (2.3 million), and a simulated hot directory (1.6 million). Spilling played no part in them.

| Cause | When |
|---|---|
| A read that outlived its window was cloned and hashed again, and each event of an operation took several lookups. That was 45% of the real history | A backlog |
| While any prepare was open, every read of its shard entered a table of accesses on one thread | Always, at this rate of transactions |
| Each entry visited all open prepares for the notices | An outage of a participant |
| Each fault event was a barrier for all lanes | Faults |
| Two `rayon` pools spun while a serial stage ran, and a thread that waited for a short round took a long task of another stage | Many cores |

## What changed

| Change | Effect on the simulated history |
|---|---|
| 1. An operation has a slot in its load process, so an event costs one lookup. The lanes take the fault events along. One pool, whose idle threads sleep | Lanes from 12% to 7%; the total stayed within the noise |
| 2. An open transaction guards its objects, and an access searches those guards. Accesses are logged only while a prepare is undecided. A filter shows in one load that an object is unchanged. Names are sorted outside the serial pass, and a page is hashed without a list of names | 27 s to 21 s |
| 3. A server records the reads and the replies of a batch as one event each. The frequent events are decoded straight into their consumers. Blocks use LZ4 | 21 s to 18 s |
| 4. The index of names, the notices, the dependencies and the indexes of the versions run side by side after the serial pass. The labels of followers are compared without decoding | The total stayed within the noise |
| 5. Each shard handles its own messages, and audits its transactions beside the re-execution | Removes a serial part that was a fifth of the last stage's critical path |
| 6. A loop starts with the load processes, or with the shard that has the most inputs | With 4 threads, 5.5 and 5.7 s to 5.2 and 5.3 s |

The other times are of one thread. All are from a busy machine, so they are indications. After each change, the three reports were equal in every field to those of the earlier checker.

**LZ4 costs space.** The three histories grew by 14%, 12% and 21%. On blocks of a client stream it compresses at 450 MB/s instead of 320, and
decompresses at 2,770 instead of 900.

## Measurements

A 32-core AMD EPYC VM that ran nothing else, release builds, three alternating runs of `flushline check --history-only --jobs N`. *Before* is
`e45b56b8`, and *after* is `6be31ac8`. Each build recorded its own histories. *Nightly* is `nightly-10x.toml` at 500,000 operations/s with 20 power
losses. *Hot* offers 300,000 operations/s to one directory for 5 s, of which the service completed less than half. The host delayed the
VM's cores during the runs of the new build, by 21 to 97 s in all per round, against 4 to 6 s for the old one.

| | Nightly, before | Nightly, after | Hot, before | Hot, after |
|---|---|---|---|---|
| Checked operations | 2.81 million | 3.15 million | 0.91 million | 0.61 million |
| One thread, µs per operation | 8.7, 8.7, 9.4 | 6.6, 7.0, 7.3 | 7.9, 9.7, 9.5 | 6.5, 6.3, 6.2 |
| 8 threads, thousands/s | 516, 512, 498 | 791, 782, 859 | | |
| 32 threads, thousands/s | 684, 634, 676 | 1,104, 1,144, 1,149 | 262, 259, 256 | 460, 460, 485 |
| 32 threads, µs of CPU time per operation | 15.1, 15.3, 15.0 | 11.0, 11.0, 11.1 | 13.5, 13.8, 14.2 | 11.0, 10.9, 10.1 |

The new build also recorded 11.6 million operations at 600,000 per second, with 80 power losses and a growing backlog. 32 threads check those at
916,000, 962,000 and 1,031,000 per second, with 12.3 to 12.9 µs of CPU time each. In one run, 16 threads were as fast, with 11.0 µs. During that load
the cores were 14% idle, and the host took 19%. The check had done a fifth of the operations near its end, and needed 8 s more on cores that were 60% idle.

So a backlog now adds about 15% to the cost, and **many threads add 60%.** We did not establish why. Transfers between the cores' caches and frees on
other threads are the candidates, since most of it is user time.

## Scheduling

| Option | Result |
|---|---|
| Pause while the cores are over 85% busy | It left up to 15% of the cores idle while the check fell behind |
| Niceness 19, or `SCHED_IDLE` alone | No effect between sessions, because autogroups give each session an equal share |
| `SCHED_IDLE`, with the agent of a run on one machine and its servers in the controller's session | Chosen. They get their own process groups, so a terminal's signal still reaches only the controller |

A thread cannot leave that policy without a privilege, so the check continues on new threads after the load. The idle threads take no
lock of the fault scheduler. Their progress goes through a channel.

## On several machines

The controller received and sent every batch. It now forwards a reference in place of each batch over 1 KiB, and the receiver
fetches the batch from the sender's agent, with the credentials that agents already have for each other. The controller stays the barrier,
so an exchange of small batches takes no further round trip, and a node connects only to the nodes that send it much.

For 80,540 operations of the nightly's mix on 4 shards and 3 agents, the batches that the controller handles fell from 49 to 4.3 bytes per operation.
The first figure is of the same check with a routing rule that prohibited connections between the agents, which also tested the fallback.

**The controller's traffic still grows with the rate of transactions and lock waits.** The router receives the servers' events about them, and
borrows the operations that they name from the lanes. Sending those events to the lanes of their clients would end that.

## What failed

- **Evaluating each mutation once** was not built. The lookahead of single-shard mutations is 4% of the CPU time. By the profile, keeping its
  results would gain 1%, and writing the model with an undo 4%.
- **Keeping freed memory mapped** gave 11.2 and 11.3 s for the long history, against 11.2 to 12.6 s.

## What remains

The profile of one thread is flat: decoding and send-time audits 35%, lanes and router 10%, inboxes 5%, lookahead 10%, re-execution 10%,
reads 11%, and the audits after the pass 5%. The allocator leads with 5%, which are cache misses on its free lists.

The critical path of each stage follows from one thread's CPU time, if a loop counts only its slowest iteration. Before change 5 it was, in µs per operation:

| Stage | 16 shards, 3 load processes | Hot directory | Falls with |
|---|---|---|---|
| Decoding | 0.53 | 0.59 | The number of load processes |
| Router and lanes | 0.28 | 0.21 | The same, down to 0.1 |
| Shards | 0.39 | 1.20 | Nothing: it is the busiest shard of each round |

About 11 threads are busy on average, because every round waits for its busiest shard. The next steps, by their expected gain:

1. **Requests in arenas per window,** with names inline. That removes most allocations, and the frees on other threads.
2. **Overlap the lookahead of one window with the re-execution of the last.** They are equal parts of the busiest shard's path.
3. **Repeat a pass of the lookahead only for what a changed vote reaches.** With a backlog, the repetitions cost two thirds of the first pass.
4. **Send the transactions' events to the lanes,** as above.

## Shorter serial paths

After the load of `nightly-10x.toml`, the check used 13 of 32 cores. To see why on a few busy cores, a temporary patch timed each step on one thread, and counted only the slowest iteration of each
loop as its *path*. The inputs were a simulated history (16 shards, 10 load processes, 3.8 million operations) and a real one with a backlog (6 shards, 3 processes, 3.1 million).
The simulated one had 22 s of work, and paths of 0.83 s for decoding, 0.91 s for routing and 1.38 s for the shards. So it could use 16 cores at most.

The two builds checked the real history side by side, once, on a busy machine. The steps that did not change differ by up to 15%. All times are in ms.

| Change | Step | Work before, after | Path before, after |
|---|---|---|---|
| With over 2,048 pending operations, the dispatcher prefetches for 32 events at a time | Decoding | 8,136, 6,751 | 2,501, 1,992 |
| A lane prefetches the operation of every event, and then its session | Lanes | 3,224, 2,541 | 1,307, 1,059 |
| A lent operation stays in one box, and a node's messages to itself skip a map | Lending and routing | 1,620, 1,351 | 1,270, 993 |
| An inbox prefetches the mutations that 32 inputs name | Inboxes | 1,376, 895 | 431, 260 |
| The overlay keeps versions, so an extended vote is exact and no pass confirms it | Passes | 2,657, 2,298 | 898, 757 |
| All | | 26,600, 23,400 | Of the shards: 2,811, 2,446 |

The versions made each remaining pass 8 to 17% slower. **The simulated history, which has little backlog, showed no gain** except in routing (1,431 to 1,063 ms of path).

The busiest shard's path now consists of re-execution (36%), the passes (31%), the inbox (11%) and the audits. Re-execution takes about 2 µs for a mutation, and its profile is flat. Only a lookahead that runs a
window ahead of it, on a state of its own, would shorten that path by a third or more.
