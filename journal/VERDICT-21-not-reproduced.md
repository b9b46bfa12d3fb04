# VERDICT-21: a slow flush or overload misleads the liveness rules

Open, and not reproduced. A developer saw a false violation in one seed of `simulation-replays.toml`, whose deadline of
0.1 s was shorter than a flush ([simulation](simulation.md)).

Two campaigns of `sim` on a sole replica, without faults, tried to repeat that:

| Flush latency (median, p99) | Deadline | Seeds | Result |
|---|---|---|---|
| 10 ms, 60 ms | 0.1 s | 8 of 30 s | 7 `inconclusive`, 1 `pass` |
| 3 ms, 40 ms | 0.15 s and 0.2 s | 4 of 120 s each | 11 timeouts, `inconclusive` |
| 3 ms, 40 ms | 0.3 s, 0.45 s and 0.7 s | 4 of 120 s each | No timeout, `pass` |

The checker excused every timeout, because the deadline was below what those disks may need. The opposite case, a real
violation that overload excuses, needs a seeded bug and was not tried.

Two of the ways in which a real violation was excused are closed: the [backlog of another process](VERDICT-18-wide-excuses.md),
and [starvation before an earlier timeout](VERDICT-7-disconnected-load-machine.md).
