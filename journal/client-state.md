# The client's state for large backlogs

## The problem

Under faults, a load process spent about half of its time in cache misses of the client core. An [active session](client-batches.md) owned
a slab, two hash tables and three trees, and an outage keeps most sessions active, and so cold.

## The design

- **Sessions lie in one array,** with their fields ordered by use. Short sets are stored in place, and operations come from one pool.
- **Arrivals, replies and queued requests are handled in groups of 24,** whose state is prefetched step by step.
- **A call to a shard without a leader joins that shard's queue.** A failover visits only the sessions that have sent it something.
- **Loss timers pause together** while no copy is allowed, and a silent shard gets 32 retransmissions per scan.
- **An open-loop load polls at an interval** of up to 2 ms, which follows its rate.
