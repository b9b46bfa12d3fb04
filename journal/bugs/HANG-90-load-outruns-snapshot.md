# HANG-90: a follower does not catch up while the load outruns its snapshots

**Found by** the simulator, in seed 9508137, and as a lead by an independent tester on a link of 3 Mbit/s.

**Symptom.** The run ends with `recovery-timeout`, while the shard serves every call. Its last three recoveries took 16
s, 76 s and over 305 s. Seed 9513876 has the same violation. Seeds 9301460, 9303139, 9501628 and 9516765 are
`inconclusive`, because a shard was still catching up.

**Cause.** In that seed, snapshots travel in two chunks of 512 bytes per round trip, and the data grows about four times
as fast. A voter that had installed a snapshot reported itself as a follower, although the entries since then were only in
the leader's memory. Campaigns and the maintenance commands wait for that role and for the frontier that they first saw,
which the snapshot contains. So the next restart came at once and discarded those entries, and the voter needed another,
larger snapshot. During the fourth the entries exceeded the leader's limit of 256 MiB, and the transfer began again.

**Fix.** After a snapshot, a voter reports the role `learner` until it has caught up, as an excluded member already did.
It has caught up once reaching the leader's last frontier no longer halves its lag, so the wait ends on any hardware.
Only the reported role changes, not votes or quorums.

**Tests.** `follower_needs_no_second_snapshot_after_a_leader_restart` in the consensus crate, and
`tests/reproducers/simulation/load-outruns-snapshot.py`, which has scripted faults instead of that seed.

**Cost.** Maintenance commands and a campaign's next fault wait until those entries are flushed. So a campaign reaches a
restart in that period only through a crash point or a fault with several steps.

**Second fix.** A shard that logged more than 256 MiB during each transfer still never rebuilt its follower. The leader now writes
those entries to its disk ([log-archive.md](../log-archive.md)), and `tests/reproducers/simulation/backlog-overflows-during-snapshot.py`
passes.
