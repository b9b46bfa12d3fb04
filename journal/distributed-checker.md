# A checker on the agents

## Problem

In release 0.2.0 the controller stored and checked the whole history. On 1,000 machines at 1,000,000 operations/s it had checked 1.8
of 18.7 million operations near the end of a load of 20 s, and needed 87 s more and 10 GB. Ten minutes would have filled 60 GB. Base
images stayed on the agents, so at full size no crash was replayed. [checker-scaling.md](checker-scaling.md) has the earlier steps.

Unless a line says otherwise, local figures are from a shared 32-core AMD EPYC at a load average of 40 to 110. Counts of exchanges and
passes are exact there, but equal builds differ by up to 30% in CPU time.

## How the nodes communicate

| Option | Result |
|---|---|
| Connections between agents | Built [later](checker-under-faults.md#on-several-machines), for large batches. 231 load agents would each need 64 links, and the secrets of a server |
| The controller forwards compressed batches on its own connections | Chosen. A machine sends one message per exchange. About 100 bytes per operation pass through, and none is stored |
| One link, with routing and execution in turn | Replaced. On 250 machines, routing took 1.2 to 1.6 s of each 4 s window while the shards were idle |
| One link for each of the two stages | Chosen. Its gain by itself was not measured |

An exchange among 64 one-core machines takes 10 to 45 ms without any work, so the number of exchanges per window decides the design.

## Transactions

A member of a transaction needs records of the others, as of their prepares. Executing the logs in causal order takes one exchange per
link of the longest chain of transactions, which in a hot directory is hundreds per second. So each shard first runs its window on an
overlay, sends the records that result, and repeats until nothing changes. Re-execution then verifies every vote against its model, so
a mistake of this *lookahead* can stop the check but cannot make it pass.

| Step | Input | Before | After |
|---|---|---|---|
| Never end a pass because of a tentative value | 8 shards, 20,000 operations/s, exponent 0.99 | 240 to 290 exchanges per 4 s | About 20 |
| Guess foreign records from the client's result, and extend a vote without a pass | 16 shards, 13,000 transactions/s | About 35 rounds of passes per 4 s | About 8 passes |
| Also guess inherited groups, and failures | The nightly's mix in windows of 32 ms | 9,985 passes | 8,738 |

The first row was a collapse. One local call that failed on the overlay ended the pass, the later votes were missing, and the window
then advanced in causal order with a whole pass per step. A lagging check takes longer windows, so it never recovered: 250 machines
checked 60,000 to 100,000 of 300,000 operations/s. A run that kept up hid this, and `flushline check` on the same run showed it.

We expected the guesses to end all chains. In the storm, renames still change their effects up to the seventh round. We did not find
out why. Incremental passes were not built: every vote holds the size and mtime of a hot directory, so one change reaches all later votes.

## The end of a run

The scans of all replicas hold about 0.6 changed records per operation, 15 bytes compressed. They passed through the controller after
the load, and each model then visited its changed records twice. After five minutes at 300,000 operations/s that would be 1.3 GB.

Each model now keeps two sums, which follow every effect. One is a digest of its records, which a scan computes on its own machine. The
other adds a hash for each fact of an entry and subtracts it for the record that claims that fact, so it is zero over all shards if the
counts and parent pointers agree. Only a wrong sum starts the comparison of records, which still produces the explanation. What still
grows with the run is the scan itself, and the walk from each new or moved directory to the root.

## The busiest shard

One thread re-executes a shard, so the busiest one sets the pace. On 250 one-core machines at 300,000 operations/s, shard 0 had 24,000
operations and 35,000 notices per second. Before the guesses and the second link its node needed 250 s of CPU time for 285 s of history,
on a core that it shared with a server, and the check reached 120,000 operations/s.

| Change | Gain by itself |
|---|---|
| Cache where a subscription starts, and search changes from the end | Removes three reads of the temporary file per notice. Not timed |
| A Bloom filter before the spilled records | With a spill every 5 s: 14.2, 17.3 and 17.7 s of user time, against 16.8, 17.3 and 20.2 s |

Records that really are spilled still take a quarter of that profile.

With the guesses, the second link, the digests, the cached subscriptions and four agents of the role `check`, one run of
`campaigns/hot-directories.toml` on 250 machines passed (366082a). It checked 90 million operations and replayed all 572 crashes. The verdict
came 9 s after the load of 300 s, and the controller needed 303 MiB. The check lagged by 1.5 s, and by up to 13 s after the first spill.

## Wrong verdicts that the tests found

Every hand-built history of the rule tests is also checked on nodes, with short and long windows. Simulated runs are checked on nodes
too, and again without the streams of each machine. Reports were also compared with those of the previous checker on two seeds of each mutant.

| Fault | Cause |
|---|---|
| A false `unjustified-refusal` | The rule read counters that were now reset in each window |
| A missed `notice-order` | The other members of a transaction got its request without the reply |
| A false `inconsistent-backup` in long windows | A forced start dropped entries that the model had not reached, with the cuts and reads that waited for them |
| A false `inconsistent-backup` and `wrong-result` without one machine | Only a leader records its lack of space and the early time of a cut. These two were in the previous checker too |

Review found one more: a node whose temporary file had failed sent votes that lacked records, to nodes that did not know of the error.

## CPU pressure on one machine

| Option | Result |
|---|---|
| Start after the load, above 12,000 operations/s per core | Release 0.2.0. The nightly on 8 cores is below that, and the checker took 15% of the machine |
| Threads at niceness 19 | Still 10 to 13% of 8 saturated cores. Autogroups share the cores among sessions, and each server has its own |
| Pause while the allowed CPUs are over 85% busy | Chosen, and later [replaced](checker-under-faults.md#scheduling) by `SCHED_IDLE` in one session. It needs no estimate of the machine's capacity, and also yields to other programs |

## CPU time per operation

It has hardly fallen. The input is 15 s of the nightly's load, simulated, with 1.20 million operations in 13.4 million records.

Each column is one round of simultaneous runs on one thread, in seconds of user time. Compare only within a table and column.

| Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Before the nodes (ff89628) | 9.9 | 10.0 | 11.3 |
| With the lookahead and its guesses, in windows of 32 ms | 13.2 | 11.0 | 9.7 |

| Window | Round 1 | Round 2 | Round 3 | Peak memory |
|---|---|---|---|---|
| 8 ms | 12.0 | 12.9 | 13.6 | 218 MiB |
| 32 ms | 10.8 | 12.0 | 12.8 | 226 MiB |
| 128 ms, chosen | 10.5 | 11.1 | 11.0 | 236 MiB |
| 512 ms | 11.2 | 12.5 | 11.4 | 335 MiB |

Nine or twelve threads on six cores gave the verdict no sooner than six.

The profile of one thread is flat: decoding and audits take 32%, the lanes and the router 12%, the shards' inboxes 11%, the lookahead 14%
before its guesses and 7% with them, and re-execution 27%. No function exceeds 6%, and the largest are the allocator, `get_inode` and `memmove`. A request
waits 100 ms of history for its entry, so it is written, read and freed at different times and misses the cache each time. Decompressing
and parsing 11 records per operation take 14%, about 1.2 µs, which is the floor for this history format. Getting near it needs requests in
arenas per window and fewer records per read, and neither was built.
