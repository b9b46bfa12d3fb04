# LOSS-28: a restored shard confirmed mutations before its check

**Found.** An independent tester who followed leads from the code. Pending calls were confirmed by a shard that had started on
an older copy, and putting the current disks back lost them.

**Cause.** Only transactions and id grants waited for the answers of the other shards.

**Fix.** The first leader after a restart of the whole shard defers every request and every message of another shard, except the
checks themselves, until all shards have answered or 1 s has passed. A successor waits for the rest of that second. Shards that
restart together answer each other meanwhile.

A shard cannot tell a restore whose witness is unreachable from an ordinary restart while another shard is down. Waiting without
a limit would let one stopped shard stop every shard that restarts, and would keep the locks of healthy shards meanwhile. So the
wait needs a bound. One second covers several elections of the peer, and stays within the 2 s for which the checker lets a fault
count after its end.

**Test.** `a_restored_shard_answers_no_request_before_its_peer_has_answered` in
crates/service/replica/tests/replica/rollback.rs, and tests/reproducers/leads/restored-shard-confirms-mutation-before-check.py.

**Cost.** The restart of a whole shard takes one more round trip and read round, or up to 1 s more while any other shard has no
leader. A failover costs nothing.

**Limit.** If the shard that knows of the loss answers later than 1 s, the restored one serves until then.
