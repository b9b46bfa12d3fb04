# LOSS-54: a copy passes its check against another copy

**Found by** an independent tester of the store, after another one's lead.

**Symptom.** Two of three shards started on older copies. One detected its rollback. The other served its copy and confirmed mutations,
also after the first had its current disks back.

**Cause.** The first shard was the only witness of the second one's lost entries, and answered its check from the copy.

**Fix.** A shard answers with the new message `TentativeKnownLsn` while it has a rollback, or runs on possible copies and lacks the
answer of a peer. Such an answer can fail a check, but a shard on possible copies repeats its query until it gets a final one.
Tentative answers suffice to give final ones, so shards that are all restored do not wait for each other.

**Test.** `tests/reproducers/store/copy-passes-check-against-other-copy.py`.

**Cost.** A new wire message. Shards that start on copies together, as after an upgrade, need one more message each.
They all wait while one of them has a rollback.

**With witnesses.** Each shard learns of its rollback from its own [witnesses](../availability.md#detection-of-restores), before it answers any peer
finally. `scenarios/witnesses/chain-of-copies.scenario` tests that.

**Open.** Without them, three restored shards in a chain can still miss a loss: the first keeps the final answer of the second,
which learns of its own rollback only when the third has its current disks back.
A reviewer reproduced that on four shards: `tests/reproducers/store/copy-serves-behind-chain-of-copies.py` is an expected failure.
