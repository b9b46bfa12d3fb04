# LOSS-88: machines that return after a resume stop its members and delete their disks

**Found by** an independent tester of the operator's commands.

**Symptom.** Two replicas were rebuilt elsewhere, and then the machines that knew this failed. The operator resumed the shard from an earlier machine, and a
client saved a file. When the lost machines returned, both resumed members stopped, the abandoned history served, and the agents deleted the resumed disks.

**Cause.** The log has eras, but the cluster map had none, so a removal of the abandoned history won every merge. An agent then deleted a disk on the
confirmation of any serving leader.

**Fix.** Two independent layers:

- Before a deletion, the agent reads the end of the disk's own log, or a witness's position, and waits until the confirming leader's frontier has reached it.
  `replace-replica` compares the eras in the same way. For a disk that cannot be read, the map's era counts.
- Each record of the map has an era, and the later era replaces all records of a shard and the hosts of its added members. `cluster resume` publishes the era right after it has
  forced the replicas, and before it merges any further state. The agent of a serving leader publishes every other era, once its state has a host for each of the leader's replicas.
  A new era accepts no change for 2.2 s, so that precedes the first saved operation.

A member that both eras have on one machine keeps the newer address. Otherwise a machine that returns with a new IP address would lose its move.

**Failed first.** The abandoned members can elect a leader in the moment before their agents have the later map. Its agent then published that leader's removals into the later era,
in one of two runs. An agent now ignores a leader of an earlier era than its map, unless that serves for 30 s, which takes a quorum of the map's own members.

**Not chosen.** With an era per record instead of per shard, the abandoned history's own members would stay in the map, and could form a quorum again.
Publishing the era before the forced start would stop those members even if the resume then failed.

**Test.** `tests/reproducers/operator/returning-machines-undo-resume.py`, which also requires both disks and a third replica, and the tests named
`later_era_*` of the cluster map and the cluster state.

**Cost.** Wire version 6. `topology.toml` and `placement.toml` get an optional era, which earlier releases refuse. An agent reads a disk's log once before it deletes the
file. The disks of members that only the abandoned history had stay until an operator deletes them.
