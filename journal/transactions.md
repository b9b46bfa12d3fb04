# Cross-shard transactions roll forward only

## Problem

A rename can involve four shards, any of which can lose power at any step, and messages are lost, repeated and
reordered. Every client must see all of it or none, with no coordinator and no global lock.

## Options

**Participants ask for the outcome, and the decider aborts what it does not know.** This was the starting design. The
question is sent on a timeout, and a transaction deep in a lock chain is slow for good reasons, so it would be aborted
again and again. Rejected on paper.

**Participants repeat their vote.** The prepare record holds the whole proposal, so a new leader can send it on. There
is one message instead of two, no timeout decides anything, and a slow transaction is only slow. Chosen.

## Naming a transaction

Repeated votes make the id matter: a middle participant that has already resolved will prepare again when a late vote
arrives. Three ids were tried on paper.

1. *An id from the origin.* After the decision retires, a repeated begin prepares afresh under the old id. The decider
   cannot tell that vote from a stale one.
2. *The position of the previous hop's prepare.* The middle participant's second prepare has a new position, so the
   decider executes a second time with the first participant's old values.
3. *The position of the first participant's prepare.* Only saved prepares are voted, so it is unique. A repeated begin
   is simply another transaction, which the lock on the reply record aborts. One number per shard ("all my prepares
   below this LSN are resolved") both acknowledges decisions and rejects late votes. Chosen.

The first version answered "retired" at once, from that number in memory, because the first participant had saved it.
That was wrong: the answer also rests on the absence of a decision, and a deposed leader lacks its successor's. It told a
middle participant to abort a committed rename, which then allowed a directory cycle. Reading the code found it, and
`scenarios/cross-shard/vote-to-deposed-leader.scenario` reproduces it on both drivers. The model had one leader per shard
at a time, and no simulated seed had reported it. Only a bound in the decider's own log rejects a vote now, once it is saved.

A million simulated failovers missed it. The bug needs a deposed leader that other shards still reach, and every campaign
partition cut a leader off from all servers. `within_shard` now cuts it off from its own shard only, and the embedded
campaign uses it: seeds 0 to 1,499 pass, with 25,349 failovers. The guess that this fault alone would find the bug was
wrong: with the fix reverted, the same seeds pass too. A middle participant must also miss the decision and repeat its vote
to that leader before it steps down, which the scenario arranges with pauses.

The bug is now the mutant `unsaved-retirement`. Random delays and losses by message type were rejected on paper, at an
estimated 0.2% per fault. The `deposed-leader` fault orders the steps instead, on two random shards and with whatever
transactions the load has: 5 of seeds 0 to 99 detect the mutant. In the model, the deciding shard's previous leader now
keeps running. The protocol holds in 520,259 states per origin, and the search refutes the old rule.

## Correcting the lock set

The origin predicts the locks from unlocked reads. If the target of a rename changes meanwhile, the decider finds a
lock missing and aborts, which costs three flushes. So each participant runs the operation again and adds what is
missing. A first version also let it add shards. That is unsafe: a repeated vote could take a different route and
reach a second decider. Participants now add locks only on shards that are already on the route.

What remains: a rename can abort repeatedly while other renames keep replacing its target with inodes of an earlier or
uninvolved shard. Each such abort means that another rename succeeded. [scale-failures.md](scale-failures.md)
measures it, and revises the queue order below.

## Locks

Only prepared transactions hold locks; everything else executes in one step. Strict FIFO queues would let one
`getattr` of a directory, waiting for one in-doubt entry, block every create in that directory. So one-step operations
ignore waiters (they cannot delay them), and a waiter behind a prepare that is 100 ms overdue gives up its other queue
positions.

A `readdir` first share-locked the whole contents of its directory, so one in-doubt name blocked every page for the
length of another shard's outage. Its lock now covers only the names of its page and the one that decides `is_last`. The
guess that these readers also slowed the rename storm much was wrong: in the simulator, with 1.5 ms links, removing every
`readdir` and `getattr` only took the slowest operation from 2.1 to 1.7 s, and the share of operations that met a fault
from 9% to 5%.

A directory move locks the parent pointers from the destination up to the source's parent or the root. The starting
design locked both chains up to their common ancestor. The source's chain is not needed: the locked path alone proves
that the destination is not below the moved directory, and it saves one round trip per level.

[transaction-routes.md](transaction-routes.md) later added other routes, and aborts on request.

## A message storm between two leaders

Nine of 250 simulator sweeps never finished; seeds 208854 and 245286 are from two of them. A leader took the sender of
any transaction message for the leader of that shard, and sent a new leader everything that was unanswered. With a
deposed leader and its successor both reachable, each answer changed the guess and caused many more messages. Only the
partition within a shard keeps two leaders reachable for long enough. The known leader now changes only with a higher
term, so there is at most one such retransmission per term.
