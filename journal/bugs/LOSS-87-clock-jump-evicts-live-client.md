# LOSS-87: a forward jump of the leader's clock evicted a live client

**Found** by an independent tester of clients' histories.

**Symptom.** After `fault jump-clock 61000`, a live client lost its open file and its lock.

**Cause.** Only the lease table ignored jumps. The silence of a session included them.

**Fix.** If a cleanup is over 250 ms late, the leader adds that delay to the last activity of every session. Silence is measured up to the last cleanup.

**Test.** tests/reproducers/history/clock-jump-evicts-live-client.py.
