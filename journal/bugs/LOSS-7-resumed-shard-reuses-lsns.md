# LOSS-7: a resumed shard reused lost LSNs

**Found.** An independent tester of the operator's tools. After `cluster resume` from a replica that had never restarted, a
confirmed rename lost one half.

**Cause.** Only a leader whose process had seen no service checked its peers. The survivor skipped the check and reused LSNs,
which are transaction ids, so the deciding shard took a new prepare for resolved.

**Fix.** The first leader of every era checks its peers, however the era began. It has no transaction with a peer until that one
has answered and the log has passed its answer. A peer answers only after confirming its leadership, since a deposed leader may
know less.

**Test.** `the_first_leader_of_an_era_checks_its_peers_without_a_restart` in crates/service/replica/tests/replica/rollback.rs,
and tests/reproducers/backup/resume-from-running-replica-splits-rename.py.
