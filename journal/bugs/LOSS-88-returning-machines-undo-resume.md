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
  forced the replicas, and before it merges any further state. `cluster up` and `accept-rollback` publish the era in which a shard serves.

A member that both eras have on one machine keeps the newer address. Otherwise a machine that returns with a new IP address would lose its move.

**Failed first.** The abandoned members can elect a leader in the moment before their agents have the later map. Its agent then published that leader's removals into the later era,
in one of two runs. An agent now ignores a leader of another era than its map's, unless that serves for 30 s, which takes a quorum of the map's own members.

At first the agent of every serving leader published its era. A second tester booted three drained machines from old copies of their directories. Their removed members began an era by themselves,
which replaced the serving members. So only an operator's command publishes one.

**Not chosen.** With an era per record instead of per shard, the abandoned history's own members would stay in the map, and could form a quorum again.
Publishing the era before the forced start would stop those members even if the resume then failed.

**What remains.** If the abandoned machines' files were copied, and they start while the resumed members are down, they begin an era of their own. Its number is the later one. The map and the disks
of the resumed members stay, but the member that both histories have tells them that they are removed, and the shard stops. Consensus orders eras only by their numbers, and no attempt was made to change that.
`tests/reproducers/operator/abandoned-copies-stop-resumed-shard.py` shows it.

**Test.** `tests/reproducers/operator/returning-machines-undo-resume.py`, which also requires both disks and a third replica, `copies-of-drained-machines-replace-serving-shard.py`, and the tests named
`later_era_*` of the cluster map and the cluster state.

**Cost.** Wire version 6. `topology.toml` and `placement.toml` get an optional era, which earlier releases refuse. An agent reads a disk's log once before it deletes the
file. The disks of members that only the abandoned history had stay until an operator deletes them.
