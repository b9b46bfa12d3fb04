# Paths in one round trip

## Problem

The client looked up one component after the other. With 2 ms added to each round trip, `stat` took 2.6 ms at depth 1 and
29.9 ms at depth 12, the customer's median. `mkdir -p` resolved every prefix from the root, and took 2.0 s for 100 levels.
The fix had to return no stale result and use no clock. Options without figures were rejected on paper.

## What a parallel validation must prove

Sending the cached chain's lookups together and comparing the results is not enough. They execute in any order, so a child
can be read while its parent has another name or mode, and the parent after that was undone. `stat /a/f` then finds a file
that only ever existed as `/b/f`, created and removed before `/a` came back. No sequential walk gives that.

| Option | Result |
|---|---|
| Leases, or invalidation by the servers | Leases need clocks. Without them, a rename waits for every client that has cached the name. |
| An atomic snapshot: read the chain, then validate it | Every `stat` takes two round trips, a cold one an additional one, and a stream of chmods starves it. POSIX does not ask for it. |
| The order of a sequential walk (chosen) | A step that has not changed since before the call held when it was sent, so all such steps held together. The last step needs no version and goes in the same round. Each round accepts at least one step, so it is never slower than the old walk in round trips. |

## Where versions live

| Option | Result |
|---|---|
| The directory's ctime | It changes with every create, and can repeat after a clock error. |
| An LSN in each entry and inode | It survives failovers, but changes two stored records, and a restored cluster would repeat versions. |
| In the leader's memory (chosen) | No stored format changes, and creating a file costs nothing. A new leader knows no versions, so the first resolution after a failover takes a second round. |

The first design restarted at the first changed step and ignored the later replies. After a failover, that would take one
round per component. The resolver instead keeps reading the replies that match its prediction, to renew their positions.

Prediction multiplies a client's pending requests by the depth, which would turn 20,000 concurrent `stat` calls into
`QueueFull` errors. Predicted steps therefore have their own limit, above which a round shrinks to one step.

## Directories of provisional mkdirs

An async `mkdir a; create a/f` must not wait for a flush. The library first resolved the session's unsettled directories
locally, on the argument that nobody else can move a directory before it is saved. But the session learns of the save later
than other clients do. With the confirmation lost, a create went into a directory whose rename had already returned, and
another passed a parent after `chmod 700`. The simulator never saw it, because that index was outside the client core.

| Option | Result |
|---|---|
| Always wait for the flush | Right, but an async unpack of a tree takes one flush per directory, and none can proceed during a flush stall. |
| Send the assumed entries with the mutation | No extra round trip, but requests are stored in prepares, and a resolution without a mutation stays stale. |
| A provisional reply to any traverse that observes only its client's changes | If an observed rename or chmod is lost just before the mutation is submitted, the mutation acts on a directory that the path never led to. |
| The same, only if the last observed change is the mkdir of the result (chosen) | A loss leaves no such directory. It costs one round trip with a confirmed leadership per unsaved directory, and deletes the client's index. |

## Batches

`fs batch --concurrency` could have declared all lines independent. Then `mkdir /a` followed by `create /a/f` fails at random,
in the most common input. It compares paths instead, which leaves only aliases through links to the user.

## Checks

The checker verifies each `is_unchanged` against its model, and each resolution against the requests that it names. Of
seeds 0 to 39 of the embedded campaign, 21 detected `path-version-ignores-term`, 8 `chmod-keeps-path-version`,
10 `path-ignores-version` and 6 `path-trusts-cache`. Without a mutant, seeds 0 to 249 passed with `load.path_percent = 25`.
