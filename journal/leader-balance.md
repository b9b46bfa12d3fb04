# Keeping the leaders spread

## Problem

The inventory puts the preferred leaders on different machines, but preference only breaks ties in an election. A machine
that restarts leads nothing afterwards, so a few restarts can leave all leaders on one machine.

## Options

| Option | Assessment |
|---|---|
| The leader transfers by itself, on a timer | Not built. In a campaign, a transfer could move the leader between the choice of a target and the fault, or fall into the final scan, and the checker would need a new record to tell it from a spurious election. |
| The agent of the preferred replica requests the transfer | Chosen for standing clusters. It needs no protocol change, and it sees whether its own replica's disk keeps up. It waits 30 s, so an unstable machine interrupts a shard at most that often. |
| The fault scheduler transfers at the end of each fault | Chosen for campaigns, as `schedule.restore_leaders`. The transfer lies within the fault, so it is not spurious, and failovers are counted before it. |

`sim --seeds 0..100 --set schedule.restore_leaders=true` passed with 1,863 failovers and no spurious election. The key is
off by default because it adds an election to most faults, and on one machine nothing needs balancing. Its effect on
throughput across machines has not been measured.

## By load

Preferred leaders spread the count of leaders, so two hot shards can still share a machine, or a small machine can lead the hottest.

| Question | Options | Choice |
|---|---|---|
| The measure | CPU time; the cost of the admitted requests | The cost. CPU time differs between machines, stops growing at saturation, and includes what a follower would use too. |
| Who decides | A central planner; the busy machine; the receiving machine | The receiver. It needs no new state, sees whether its replica keeps up, and takes one leader at a time. Two busy machines would both push to the same idle one. |
| The rule | A threshold; a comparison of two machines | The receiver's load per core after the move is at most 80% of the sender's before. Each move lowers the maximum of the two, so there is no cycle. |
| The preferred leader | Move the preference; keep it | Kept, but a busy shard returns only if that raises the load per core by at most 10%. The mutant without this check moves a leader every 30 s. |

A replica costs a copy of the shard and one of its 256 member indexes, so it moves only after five minutes, and only with the first 64 indexes.
Campaigns still balance nothing: they are shorter than these delays, and place their shards by expected rate at the start.

One run each, with agents on loopback: two hot leaders of one machine were apart after 35 s. A hot shard whose three machines had one core each was led by a fourth
with two cores after 343 s. The gain across real machines has not been measured.
