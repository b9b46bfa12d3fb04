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
