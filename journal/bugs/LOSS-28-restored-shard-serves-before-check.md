# LOSS-28: a restored shard confirmed mutations before its check

**Found.** An independent tester who followed leads from the code. Pending calls were confirmed by a shard that had started on
an older copy, and putting the current disks back lost them.

**Cause.** Only transactions and id grants waited for the answers of the other shards. A first fix made everything wait, but only
for 1 s, because a shard could not tell a restore from a restart while another shard is down.

**Fix.** Each start writes a random id to the superblock and to a start record outside the disk, which is bound to the birth times
of itself and of the disk file. Unless every quorum has a disk that matches its record, the leader defers every request and every
message of another shard, except the checks themselves, until all shards have answered. That wait has no timeout, is stored in
the log, is named by `cluster status`, and is ended by `accept-rollback`.

A counter was rejected for the id, because a copy that starts repeatedly would reach the recorded value. The disk's ctime was
rejected, because a server has no orderly stop at which to record it.

**Test.** `a_restored_shard_answers_no_request_before_its_peer_has_answered` in
crates/service/replica/tests/replica/rollback.rs, scenarios/operator/restored-shard-without-peer.scenario, and
tests/reproducers/store/restored-shard-serves-before-late-answer.py.

**Cost.** Two fsyncs at each start, two fields in the superblock, and a flag in appends and restart answers. The first start after an
upgrade or a move of the files needs every shard. An ordinary restart of a whole shard waits up to 100 ms while another has no leader.

**Limit.** [LOSS-23](LOSS-23-unnoticed-restore.md) has the restores that keep a matching record.
