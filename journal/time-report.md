# A run measures where its time went

## The problem

The first [time table](time-tables.md) needed a sampling script on every machine, and a second one to align its samples with the progress
lines. A report gave the slowest latency, but not the operation, its shard or its cause. `cpu_s.total` added each agent's CPU time since the
start of its process, so the second run on the same agents also reported the first one's.

## Machines

| Option | Why not, or why |
|---|---|
| Agents stream their samples to the controller | The controller's traffic and memory would grow with the machines and the duration: 4,000 samples/s on 1,000 machines. |
| The controller asks for the counters at each phase boundary | The table needs the time until 90% of the machines have finished, which is known only afterwards. |
| Each agent keeps its samples, and answers for given periods at the end | Chosen. It takes two round trips: one for the finish times, and one for the totals. |

The causes are the columns of `/proc/stat`, so they add up to the cores' whole time. We first wanted to subtract Flushline's own CPU time from
them to show the tunnels, but the kernel charges an interrupt both to its column and to the interrupted process, so the parts would not add up.
The CPU time by role is therefore a separate figure. The saturation of each server's main thread is sampled too, because the average over a machine
hid the bottleneck of the first table.

## Operations

Servers could attach their queueing times to each reply. That would cost every request some instructions and bytes, and would trust the
service. The checker already sees each operation's schedule, lock waits, transaction messages and outages, so it divides the latency from
those, and only for an operation that enters a ranking. The price is that queueing, execution and flushes are one cause, `service`.

One ranking would list ten operations of the same outage. So there are three: by latency, by latency net of outages, and among healthy operations.

## Replaying crashes during the run

The replay followed the final scan, hashed each base image again, and ran only on request on one machine. It now follows each crash.

Keeping a replayed image of every drive until its next crash would double the memory of the simulated disks. The replay starts instead
from the image that the drive itself kept of its previous crash, whose digest the previous replay confirmed. By induction the chain of records
gives the same images. While the cores are over 85% busy the records wait, and each drive then pins only the image before its first
waiting record. The base's digest is the one computed from the bytes as they were written. `flushline replay` still verifies everything from the files.
