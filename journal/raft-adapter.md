# What raft-rs does, and what it does not

The adapter uses `Raft` directly. `RawNode` and its `Ready` batches hold all of a follower's messages until its log is
flushed, which would put a flush into the latency of reads.

| Part | raft-rs 0.7 | Here |
|---|---|---|
| Votes, log matching, flow control | Used | |
| Counting quorums, membership | Majorities only; a change takes effect when it is applied | Counted outside the library; see `membership.md` |
| Timers | Ticks, with an unseeded random timeout | Deadlines; see `elections.md` |
| Acknowledgements | One per append | One per flush, cumulative |
| ReadIndex | A heartbeat to every follower, 4 messages for three replicas; a response from a follower with unacknowledged entries triggers another append | A counter on every append, to one follower: 2 messages and 0.6 to 1.2 µs of CPU |
| Heartbeats | Carry no log position, and panic a follower whose disk is old | Empty appends, so a lost append is rejected by the next one |
| Snapshots | One message | A sliding window of chunks |

Asking one follower makes a read depend on that follower. The fallback to all after 3 ms bounds the cost of a wrong
choice, and the first to answer is asked next time.

A snapshot can outlast the store's log retention, after which the follower needs another. In the test with 30 ms round
trips and 1,000 entries/s, the follower did not catch up within 10 s. The leader now keeps the entries that it applies
during a transfer.

raft-rs panics on an append whose previous position has term 0 and lies beyond the log, and on an election won with an
unflushed log. It treats a message of term 0 as local. The adapter rejects all three. Its next index can also fall to
the match index after a delayed rejection. That guard comes from reading the source: 300 random seeds pass without it.

In a profile of `examples/replication_cost.rs`, no raft-rs function is among the 25 most expensive. Copies, the
memtable and the allocator dominate, so replacing the library would gain little.
