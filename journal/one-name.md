# Transactions on one name or one file

## Problem

Three workloads paid one whole transaction for each call, in turn: renames onto one name from eight shards, the removal of 1,000 links of
one remote file, and `hot-directory.toml`. We had blamed the campaign's contended names. Its history showed something else: nearly every call above 300 ms
was a link, an unlink or a getattr of a few remote files, each of which got more links per second than one lock can serve.

## One file

The deciding shard holds no lock, so transactions on its objects already share a flush. The route only chose wrongly: a fetch of a file did not count as an
access, and a popular directory always won, although transactions do not exclude each other on a directory. Now fetches count, and a file with a waiter
or with 128 recent fetches wins against any directory. The first version also switched for a file with one holder and no waiter. That changed the result of
`waiter-for-failed-shard.scenario`, and put more prepares on the popular directory.

## One name

A rename also changes the file that it replaces, which is the one that the previous rename has moved.

| Option | Verdict |
|---|---|
| Release the replaced file later, in a second step | Rejected on paper. Its link count would be visibly wrong in between. |
| One transaction for many requests | Rejected on paper. It needs new stored prepares and decisions, and new checker rules. |
| Pass locks on before a decision is saved | Rejected on paper. Aborts would cascade across shards and failovers. |
| **Predict the predecessor's file** | The logs hold ordinary transactions with disjoint locks. Safety does not depend on it, and the checker is unchanged. |

The first version sent the predecessor's file in place of the name's saved value. The checker reported that in 15 of 150 seeds, and it is now the mutant
`turn-replaces-fact`. An endless chain was rejected on paper: the next member would always have locked the file that a `stat` of the name finds.

Not covered: renames of directories, and renames out of another user's sticky directory, lock the moved inode, so they still run in turn.

## Refusals

A mutation that was sent can be refused definitely only by a reply record. A client that cancels shortly before its timeout was rejected on paper: it would
also turn outages and leaked locks into refusals, and hide them from the checker. The origin therefore counts only the time in which older transactions finish.
A prediction of the waiting time would refuse sooner, but an origin does not know which queue a request is in.

## Measurements

Wall times are from single runs on four cores of a busy shared machine, so only their orders of magnitude count. "Before" is `0b00fd29`.

| Workload | Before | After | From |
|---|---|---|---|
| 64 clients rename onto one name from eight shards, as a share of the rate within one shard | 4% (413 of 10,735/s) | 25 to 30% (1,482 of 5,980/s in a debug build; 515 of 1,728/s under more load) | Groups |
| `rm -r` of 1,000 links of one remote file, with delays of up to 10 ms | Timeout at 30 s | 0.4 s | Fetches count as accesses |
| The first 3 s of `hot-directory.toml` with 500,000 files, simulated with `cpu.slowdown = 0.01`, seed 1: slowest call and p99 | 2,383 and 30 ms | 152 and 26 ms | All changes above, with the first version of the rule for files |

The whole `hot-directory.toml`, simulated with `cpu.slowdown = 0.01` and seed 1, has no timeout and no refusal. Its slowest call takes 965 ms, during a failover,
and the steady phase has a p99 of 27 ms. The verdict is `inconclusive`, only because that run measured no replayed crashes.

## CPU time

The profile of an origin that decides is flat. A recorded leader ran 36,000 operations, of which 17,300 were transactions, under callgrind.

| Change | Gain |
|---|---|
| The reply does not search the gate for a copy of itself. A call that names another shard is evaluated once less. Lock queues count their modes. Participants are listed without an allocation. | Together, 1,939 became 1,760 million instructions. The search alone had 80 million. |
| A very popular directory skips its fetches. | With 8,000 listings/s added to reach that threshold, and with the changes above, `run_mutation` fell from 648 to 475 million, and peer messages from 614 to 525 million. |

What remains is spread over three evaluations of each call, copies of proposals and decisions, and the log entry. The contended files also cost: their
transactions prepare in the popular directory, and its getattrs wait for those.
