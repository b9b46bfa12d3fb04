# Adding shards

## Problem

The shard count was a constant of every process. Inode ids name their shard, so new shards need no migration, but three things
can go wrong:

- A process with the old count answered "no such shard", a definite error, for an inode that exists.
- A new shard needs formatted disks, while a member that has lost its disk must get a blank one. If an agent decided that from
  the map, a replaced machine could format a member of a shard with data, which would then count as a copy.
- The cluster state merges without a primary copy. Two commands could place the same shard on different machines, and the merge
  would give each replica two hosts.

## Options

| Option | Result |
|---|---|
| One count, raised in one step | Rejected. Clients would hash directories onto shards that may never start, if a machine fails before their first election. |
| Agents format a disk when the map names a new shard | Rejected for the second reason above. Disks are formatted before the shard exists, and an agent refuses that for a shard in its map. |
| A Raft group for the map | Too much for one rare decision. The first machine does a compare-and-swap on the shard count, and all machines must have answered just before. |
| Two counts: shards that exist, and shards that are open | Chosen. Both only grow, so they merge like the rest of the map. |

The cost is that every server machine must answer. In return, every server knows a shard before it holds an inode, so one map
from any server tells a client whether a shard exists. A machine that returns with an old directory breaks that for up to a
gossip interval. Its servers then refuse with `UnknownShard`, which a client that knows the shard retries.

## What failed

- A client that had waited for the map never probed the new shard, because its probe timer was skipped while the shard was
  unknown. 40 simulated seeds passed, since their clients hear the announcement first. A scripted test found it.
- For the same reason, a mutant that forgets such waiting operations went undetected in 12 seeds. It was replaced by two that
  campaigns reach. The waiting path has that scripted test and the scenario `growth/lost-announcement`.
- The simulator opens a shard before all servers know it, to produce stale servers. At first it also reported the action as finished
  then, and 5 of 6 scenario cases failed with "no such shard". The real command returns only after the delivery, and now the simulated one does too.
