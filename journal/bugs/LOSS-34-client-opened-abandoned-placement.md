# LOSS-34: a client made an abandoned placement count as open

**Found by** an independent tester of the operator's tools.

**Symptom.** An operator's directory held the placement of a failed `add-shards`, which had since been repeated. After
one `fs ls` there, the next command restarted open shards on unused disks.

**Cause.** The client stored the new count of open shards in `topology.toml`, beside the old hosts in `placement.toml`.
Of two placements an open one prevails (LOSS-10), and now both looked open.

**Fix.** `placement.toml` records from which shard on its hosts are unconfirmed. A loaded state counts neither those
shards as open, nor those for which it has no hosts, until an agent says so. The placement is also committed on a
majority now.

**Test.** The reproducer `client-opens-abandoned-placement.py`.

**Cost.** `placement.toml` has format version 2.
