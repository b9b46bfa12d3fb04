# Where the cluster map lives, and who rebuilds

## Problem

Addresses were read once from `topology.toml`, so a lost machine could only be replaced at its own address, by an
operator. Members have to move while clients run, and serving must not wait for whatever stores the map.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| A Raft group stores the map, and its leader plans placement | It is one more group that can stop, needs its own rebuild and its own `resume`, and must be found through a map. It orders changes that need no order, since each shard's log already decides its membership. |
| Addresses inside each shard's membership entries | An address must be changeable while the shard has no quorum: with one replica, or after all machines were renumbered. |
| Records that merge, gossiped by the agents | Chosen. A member's record has a version and a final tombstone. |

The one thing that needs agreement is which machine gets a new member's index. `AddLearner` is a compare-and-set on the
next unused index, and only the agent that wins it publishes an address. If that agent dies in between, the learner has no
address and the next leader's agent removes it after 20 s.

The cost is that nothing is global. The limit on concurrent rebuilds is per sending and per receiving machine, which is
exact because the receiver reserves under a lock, and which is also where the load is. The count of silent machines comes
from a survey by the agent that wants to rebuild. Two copies of the cluster directory that add machines at the same moment
can choose the same machine index; one directory is protected by a file lock.

Pushing the whole map to every client connection would cost clients x shards x map size for each change. A server pushes
only the changed records of its own shard. Polling on a separate connection was rejected because a one-shot client whose
leader survives would never refresh its file, and would be lost with that leader.

## Measurements

All on loopback and tmpfs, in a development build, on a 32-core machine with a load average of 50 to 80, with
`--rebuild-delay 2`. One client created and renamed files across shards, and all names were compared at the end. The time
from a kill includes that delay and 1 s of confirmation.

| Agents, shards | Seed | Faults | Time until replaced | Longest create and rename | Errors |
|---|---|---|---|---|---|
| 24, 16 | 1 | 8 agents killed, one after another | 3.9 to 4.6 s | 70 ms | 0 of 4,176 |
| 5, 1 with 4 million files (238 MiB) | 3 | 2 agents killed | 5.0 and 5.1 s | 88 ms | 0 of 1,398 |
| 7, 6 | 2 | 12 drains, each with a random agent killed for up to 4 s | 2.0 to 6.0 s | 120 ms | 0 of 6,950 |
| The same, after the fix below and with 4 s before the final check | 2 | The same | 2.4 to 7.1 s | 190 ms | 0 of 5,888 |

## What went wrong

- `fsck` ended `inconclusive` in the third run: it read the map from the directory, and could not reach a member of a shard
  that was being rebuilt just then. It now asks the agents for the map first.
- The first planner would have chosen a machine that cannot run servers again and again, because it stays the least
  loaded. At one index per five minutes, a shard's 256 indexes last 21 hours. A cancelled machine now ranks last, and the
  delay grows fourfold with each cancellation.
- Counting every dead machine as silent would block rebuilds for good once a quarter had died one by one. A machine counts
  only while it hosts a current member.
- With two of six machines stopped, rebuilds waited as intended. When one continued, its agent answered the survey before
  the leader had heard its server, and the returning member was replaced. The agent now reads the leader's status again
  after the survey.
