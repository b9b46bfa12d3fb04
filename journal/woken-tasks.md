# Woken tasks and new requests

The [saturated nightly](flow-control.md#simplifications-that-failed) violated `liveness` with seed 2: a `getattr` timed out after 3.6 s without a fault.
All figures are simulated.

## Starvation in the leader

The read waited for a replay of its client. That replay reached an elected leader 3 s before it began to serve, and was unanswered another 7 s later. Meanwhile the leader
answered most new reads within 2 s, and acknowledged the replay with queue delays of 2 and 4 ms and grants of 78 and 88%.

A new leader starts all deferred requests at once, and thousands then park, presumably on its cold cache. An iteration resumed 128 tasks but admitted 256 new requests.
Parked requests had returned their credits, and their wait was no queue delay, so nothing slowed the clients.

A request now stays in the admission queue while a task that was woken over 100 ms before it has not run. Its wait is queue delay, so credits shrink. Two options were
rejected without a run. More tasks per iteration would delay heartbeats. Admitting nothing while any task is overdue would let waiters that wake repeatedly starve new requests.

The burst of renames, with the limit that falls by one per refusal too, recovers in 12.7, 8.2 and 7.0 s with seeds 1 to 3, against 10.2, 8.2 and 8.2 s.
With this change alone, seeds 1, 2 and 4 of the saturated nightly have 285, 406 and 418 timeouts and no violation, against 564, 616 and 300.

## A false violation

A prototype then gave a second violation. That `getattr` waited 17 s for a credit while the shard served its process's backlog in order, and was sent 0.1 s before a power loss.
The checker excused such a wait only for an operation that was never sent.

Excusing every read while older ones get results would have hidden the starvation above. So the history now has the first attempt at an age of 1 s or more, and the
same excuse applies until then. An operation that queues again after that attempt, or is sent through a relay, gets no such excuse.
