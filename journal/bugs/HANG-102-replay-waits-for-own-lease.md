# HANG-102: a replay waits for its own client's lease

A sweep at `23adacb0` found it: seed 4103577, of the profile "replays after timeouts", was `inconclusive`.

**Symptom.** Shard s0 elected a leader at 3.74 s, and executed almost no mutation until 5.94 s, although every client was alive and reachable. Reads that followed a
provisional mutation waited too, and reached the profile's deadline of 0.15 s. That verdict is right, and the wait is within the [documented bound](../../docs/spec/leases.md#what-a-writer-waits-for).

**Cause.** Three waits form a cycle, which only the expiry of the lease ends.

1. The new leader delays each change of a marked object until all recorded holders have acknowledged its term.
2. A holder acknowledges only once each file that it has opened from its cache has a saved handle. Without a failover, it requests that after 1 s.
3. That `open` belongs to the application's session, so it follows the session's provisional mutations. Their replay is a change of step 1.

**Fix.** That `open` no longer follows the session's provisional mutations, as [LOSS-81](LOSS-81-cached-open-is-freed.md) describes. The other option was to
acknowledge the cached records at once and the opens later, but a request has only one stamp.

**Tests.** `simulation/replay-waits-for-own-lease.py` and `handle_request_follows_no_provisional_mutation`.
