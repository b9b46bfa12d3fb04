# OTHER-11: overload on slow CPUs started elections

**Found.** A review of the tests. The simulated shard at five times its capacity passed on its one seed, and held an election on others.

**Cause.** With I/O threads, an iteration admitted up to 2,048 requests however long they took. On a slow CPU the iterations grew from
22 ms to 139 ms within three rounds, before the followers had adapted their timeout of 100 ms.

**Fix.** An iteration exceeds 256 requests only as far as it takes 20 ms at the rate of its predecessor. Seeds 1 to 12 of that campaign then
held no election.

**Cost.** The first iteration of a burst admits 256 requests. The peak of that shard was 6,350 to 6,400 operations/s, against 6,520 on seed 1 before.

**Tests.** `offloaded_iteration_grows_only_on_a_fast_cpu`, and `simulation/overload-starts-elections.py`.

**A late handover** had the same id. With delays of up to 60 ms, 3 of 8 seeds handed over after more than 3 s, because 15 samples gave a noisy median
and each estimate below the threshold restarted the 0.8 s. With [more samples](../leader-health.md#loss-stalls-and-cpu-time) all 40 seeds of
`simulation/slightly-slow-leader-hands-over-late.py` take less than 3 s. The range of delays with a late handover is narrower but not empty: at 50 ms, 5 of 16 seeds are late.
`simulation/barely-slow-leader-hands-over-late.py` is an expected failure for that.
