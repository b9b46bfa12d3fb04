# HANG-65: a shard did not recover in one smoke run

Open, and not reproduced. A developer saw `recovery-timeout` once, in a smoke run of `tests/docs.rs` on overloaded cores, while
adding start records. The fault was a power loss of a whole shard with a flush stall and a freeze. The test deleted the run directory.

About 210 further smoke runs, and about 2,000 restarts of whole shards under overload, had no violation. The candidates are the start
records, the watermark that is written with FUA, and a signal from another program on that machine.

Another 234 smoke runs with new seeds, six at a time on four cores, all passed at `5895b70c`.
