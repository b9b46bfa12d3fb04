# HANG-90: a follower does not catch up while the load outruns its snapshots

**Found by** the simulator, in seed 9508137, and as a lead by an independent tester on a link of 3 Mbit/s.

**Symptom.** The run ends with `recovery-timeout`, while the shard serves every call. Its last three recoveries took 16
s, 76 s and over 305 s. Seed 9513876 has the same violation. Seeds 9301460, 9303139, 9501628 and 9516765 are
`inconclusive`, because a shard was still catching up.

**Cause.** In that seed, snapshots travel in two chunks of 512 bytes per round trip, and the load adds names of 255
bytes faster than that. So each recovery meets a larger tree. Only a nearly full shard slows its clients for a transfer
(HANG-61). Why the last transfer stopped counting as progress was not traced.

**Fix.** None, and no code was tried. Throttling every shard that has a slow follower would spread HANG-88, in which the
throttle makes calls time out.

**Test.** `tests/reproducers/simulation/load-outruns-snapshot.py`, an expected failure.
