# The agent's processes

## Problem

No process may outlive a killed controller or agent, not even one that a power loss has stopped. The nightly starts
several hundred servers under load, from the process that also serves all 48 simulated disks.

## Ending with the parent

A stopped process cannot notice a closed pipe, so servers need the kernel's parent-death signal. Setting it between `fork`
and `exec` rules out `posix_spawn`. In a small C program with 1.5 GiB resident in 4 KiB pages, the limit of 48 drives
together, on a shared 32-core AMD EPYC machine, alternating:

| Call | CPU time of the parent |
|---|---|
| `fork` | 63.6, 62.2, 63.4 ms |
| `posix_spawn` | 0.21, 0.14, 0.14 ms |

A fork holds the address space's lock, so every drive that takes a page fault would stall at each power-on. The server
therefore sets the signal itself, checks that its parent is still the agent, and prints a line. Nothing stops it before
that line. The signal follows the spawning thread, so one permanent thread does all spawning.

The agent needs no signal. A deployment belongs to the connection that opened it, and ends when that closes. This also
works across machines, and `cluster up` differs from `run` by one request, `Detach`.

## Power loss across agents

Cutting the targets one after another would let a later one complete a flush after an earlier one is dead. So all targets
first withhold completions, and a second request stops and cuts them. One machine uses the same two requests.

## Clocks

The first version reported twice the fastest round trip plus a constant as the uncertainty. That is wrong after a long gap
between exchanges, or when a clock jumps. Now each agent's offset is an interval that widens by 200 ppm and is
intersected with each exchange. It has met real offsets only in a unit test, since all agents so far shared one clock.

## Scale

With 300 agents and 300 servers on one busy machine, over TLS, in the dev profile, once: `cluster up` 2.9 s, `status`
0.7 s, `power-off` of a shard 0.2 s, `down` 0.3 s. The controller has one thread for all connections. The limit is the
history, which the controller decodes and writes again; 1,000 machines need the checker to run on the agents.

## Failure: fetching base images

Crash records from other machines did not replay without their base images, so the controller fetches those too. The first
version read them as plain files, and copied 16 GiB of holes per shard. It now uses `SEEK_DATA`; the smoke campaign's
directory is 10 MB.
