# The checker under faults and a backlog

## The problem

In `nightly-10x.toml` on 32 cores the checker took 19 µs of CPU time per operation, where 6 are available. It paused during the load, and
then needed 82 s on cores that were 67% idle ([time-tables.md](time-tables.md)). The aim was 3 µs, and a verdict a few seconds after the load.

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
- **Keeping freed memory mapped** halves the system time with 32 threads, which is 5% of the total, and takes 6% more memory.

## What remains

The profile of one thread is flat: decoding and send-time audits 35%, lanes and router 10%, inboxes 5%, lookahead 10%, re-execution 10%,
reads 11%, and the audits after the pass 5%. The allocator leads with 5%, which are cache misses on its free lists.

The critical path of each stage follows from one thread's CPU time, if a loop counts only its slowest iteration. Before change 5 it was, in µs per operation:

| Stage | 16 shards, 3 load processes | Hot directory | Falls with |
|---|---|---|---|
| Decoding | 0.53 | 0.59 | The number of load processes |
| Router and lanes | 0.28 | 0.21 | The same, down to 0.1 |
| Shards | 0.39 | 1.20 | Nothing: it is the busiest shard of each round |

The next steps, by their expected gain:

1. **Requests in arenas per window,** with names inline. That removes most allocations, and the frees on other threads.
2. **Overlap the lookahead of one window with the re-execution of the last.** They are equal parts of the busiest shard's path.
3. **Repeat a pass of the lookahead only for what a changed vote reaches.** With a backlog, the repetitions cost two thirds of the first pass.
4. **Send the transactions' events to the lanes,** as above.
