# OTHER-11: overload on slow CPUs started elections

**Found.** A review of the tests. The simulated shard at five times its capacity passed on its one seed, and held an election on others.

**Cause.** With I/O threads, an iteration admitted up to 2,048 requests however long they took. On a slow CPU the iterations grew from
22 ms to 139 ms within three rounds, before the followers had adapted their timeout of 100 ms.

**Fix.** An iteration exceeds 256 requests only as far as it takes 20 ms at the rate of its predecessor. Seeds 1 to 12 of that campaign then
held no election.

**Cost.** The first iteration of a burst admits 256 requests. The peak of that shard was 6,350 to 6,400 operations/s, against 6,520 on seed 1 before.

**Tests.** `offloaded_iteration_grows_only_on_a_fast_cpu`, and `simulation/overload-starts-elections.py`.

**Still open.** Near the threshold, each estimate below it restarts the 0.8 s for which a leader must be slow. With delays of up to 60 ms,
3 of 8 seeds handed over after more than 3 s. `simulation/slightly-slow-leader-hands-over-late.py` is the expected failure. No fix was tried.
