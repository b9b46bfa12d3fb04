# LOSS-87: a forward jump of the leader's clock evicted a live client

**Found** by an independent tester of clients' histories.

**Symptom.** After `fault jump-clock 61000`, a live client lost its open file and its lock.

**Cause.** Only the lease table ignored jumps. The silence of a session included them.

**Fix.** If a cleanup is over 250 ms late, the leader adds that delay to the last activity of every session. Silence is measured up to the last cleanup.

**Limit.** A jump of up to 250 ms counts as silence, and one of up to 750 ms may. Such jumps evict a live client only if they add up to about 50 s between two keepalives.

**Test.** tests/reproducers/history/clock-jump-evicts-live-client.py.

Three scenarios in scenarios/orphans used a long jump to time a session out within 2 s, which is this bug: a live client is silent for 10 s.
`dead-holder` and `dead-holder-in-full-cache` now sleep for the same time, and `eviction-saved-by-successor` combines a sleep with short jumps.
The fix also hides a pause, so the mutant `timeout-counts-pause` turns it off.
