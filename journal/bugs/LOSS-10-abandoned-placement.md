# LOSS-10: an abandoned placement restarted shards on empty disks

**Found by** an independent tester of clusters on several machines.

**Symptom.** The first machine failed just after it had committed `add-shards`. It was removed, the command was
repeated, and the repaired machine was added again. Members then had two machines each, and whole shards ran on unused
disks.

**Cause.** The returning agent merged its stored state. Hosts merge as a union, and of two addresses with equal versions
the greater wins.

**Fix.** An agent that joins as a new machine discards the state of its earlier membership. An operator's directory can
hold such a placement too, so `ClusterState::merge` now takes one of two conflicting placements of a shard as a whole,
and an open one always prevails. The winning addresses get a new version, so that the maps of servers and clients
follow. An agent refuses to start a placement that has lost, and ends the servers of one, keeping their files.

**Test.** `open_placement_prevails_over_an_abandoned_one_in_either_order` in `control/src/state.rs`, and the reproducer
`readded-machine-replaces-shards-with-empty-disks.py`.
