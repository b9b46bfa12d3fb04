# HANG-22: above 32 shards, senders miss working paths

- **Found by:** an independent tester of transactions.
- **Symptom:** a shard that had lost its links to the rest of its relay group was unreachable for a third of the clients. A leader that had lost
  its links to one group reached no shard in it.
- **Cause:** every path of a search began with a relay in one of four shards of the destination's group.
- **Fix:** a search that has outlasted an ordinary outage, after about 3 s, also tries the paths of a full mesh and the relays of the other groups.
- **Tests:** `a_long_search_leaves_the_group_and_opens_few_links` in `crates/service/relay/src/layout.rs`, and
  `tests/reproducers/transactions/grouped-relays-miss-working-paths.py`.
- **Cost:** a sender opens up to nine more links in total, and one to each replica of a shard that stays down for over 3 s. Because of that
  bound, a search does not try every server as a relay.
