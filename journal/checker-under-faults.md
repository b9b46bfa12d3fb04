# The checker under faults and a backlog

## The problem

In `nightly-10x.toml` on 32 cores the checker took 19 µs of CPU time per operation, where 6 are available. It paused during the load, and
then needed 82 s on cores that were 67% idle ([time-tables.md](time-tables.md)).
