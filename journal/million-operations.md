# A million operations per second with hot directories

**Problem.** `campaigns/scale-out.toml` should pass on 1,000 machines at a Zipf exponent of 0.99 without a refusal. The verdict should follow
within 15 s, with a healthy p50 of 80 ms, a p99 of 400 ms, and no operation above 5 s.

No more than 500 machines were available, so the campaign's 999 agents ran on 87 AMD EPYC VMs: 83 with eight cores and twelve agents each, and four
with four cores for the servers and the checker of shard 0. That has the processes, links and packet rates of 1,000 machines on two thirds of their cores.
It does not test the setup or the loss of links between so many machines. These are all the runs, at `e8fd1b8f` with seed 1.

| Exponent | Verdict | Refused | Healthy p50; p99 | Slowest | From the end of the load to the verdict | Controller |
|---|---|---|---|---|---|---|
| 0.5 | `pass` in 39 s | 0 | 123 ms; 557 ms | 8.6 s | 8 s | 951 MiB |
| 0.99 | `inconclusive`: 98.6% offered | 375,608 | 144 ms; 1,409 ms | 11.2 s | 31 s | 722 MiB |

Neither had a timeout. Each checked over 25 million operations and replayed all 608 crashes.

## Refusals

**Profile.** Shard 0 is offered an estimated 69,000 operations/s. On one of its machines, the leader's thread was 83 to 92% busy. Then a machine led
that lost 50 to 60% of its time to its host, and the pending operations doubled. A leader with a similar load has a flat profile: no function of ours has 1% of its machine.

**Roofline.** At 12 to 13 µs per offered operation, one thread serves about 80,000/s. An outage of 1.3 s thus needs 8 s to drain on a good machine,
and never drains on one that is 15% slower. The simulator, whose servers need no CPU time in `scale-rehearsal.toml`, refuses nothing at this exponent.

[hot-directories.md](hot-directories.md) has what was tried for this thread, and [speed-targets.md](speed-targets.md#creates-on-one-shard) what failed to make it faster.

## The delay of the verdict

A smaller cluster has a shard of that size: 36 shards, 150,000 operations/s for 20 s, and an exponent of 1.5. Each row is one run on new VMs.

| Checker | Operations pending | From the final scan to the verdict | Memory of shard 0's node |
|---|---|---|---|
| Before | At most 45,000 | 15 s | 1 GB or more |
| Before | Not noted | Stopped after 67 s | |
| Before | 446,000 | Stopped after 70 s | 6.2 GB |
| `fef6a96c` | 285,000 | 11 s | 2.1 GB |

**A backlog made the check quadratic.** The checker evaluates a slow read again after each mutation of what it observed. Every lookup and listing observes its
directory's inode, so each change of that inode's times evaluated all of them. They now depend only on its permissions, and share one list of its writers for the
rules on conflicts and client order. An index of cursors also replaces a visit to every pending listing for each create. The two were measured only together.

An undo log for all records would delete the versions of reads altogether. It was rejected on paper, because one slow read would make every mutation of its shard pay.

**Profile and roofline.** One thread still re-executes the shard, and is 70 to 99% busy. Clearing new pages takes 19% of its machine's busy time, `memmove` 6%, and no function of ours over 5%.
It follows about 40,000 operations/s. Above that the delay grows with the length of the run, and only dividing one directory's model among threads would end that.

`befa52b3` has two prototypes. `flushline check` on the last row's run took 32.9 s without them, 33.0 s with notices checked every 64 entries instead of once per window, and
29.0 s with windows of 1 s instead of 4. Neither was kept, since shorter windows need four times as many exchanges among 1,000 nodes.

## Latency

**Profile and roofline.** A message waits for its link's turn on each of four hops, which gives [a floor of 83 ms](real-machines.md#768--231-machines-256-shards-1000000-operationss)
at the packet rate that the slowest one-core machines sustain. Transactions are 2.5% of the operations and have at least twice as many hops, so they set the p99.
The slowest operations are as long as the drain of shard 0's backlog above.

`63099926` has two prototypes. They ran `scale-rehearsal.toml` in the simulator with seed 1, once each, and all passed.

| Operations/s | Design | Healthy p50; p99, ms | Slowest, s |
|---|---|---|---|
| 250,000 | Equal turns; kept | 65; 352 | 2.8 |
| 250,000 | The link with the longest total wait goes first | 58; 330 | 2.8 |
| 250,000 | 45% more packets | 38; 447 | 4.3 |
| 1,000,000 | Equal turns; kept | 99; 467 | 5.2 |
| 1,000,000 | The link with the longest total wait goes first | 87; 1,032 | 9.5 |

We first kept the weighted turns, on the evidence of the lower rate. They favor clients' links over those between shards, so transactions probably hold the hottest locks
for longer. Both designs trade the tail for the median.
