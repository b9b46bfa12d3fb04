# HANG-89: requests missed the cache without end behind a backlog of woken tasks

**Found by** the simulator, in seed 9412353.

**Symptom.** After a burst, a shard with a small cache completed about 100 calls a second on an idle disk, and 5,099
calls timed out.

**Cause.** The cache protects a loaded block for 8 rounds. Its waiters joined the end of the queue of woken tasks, which
a wait for log space had filled with thousands. They missed again, which kept the queue long.

**Fix.** If the queue exceeds one round's budget, the waiters of a loaded block go first. The longest call of that seed
takes 4.4 s.

**Test.** `tests/reproducers/simulation/block-waiters-miss-behind-backlog.py`, and
`waiters_of_a_loaded_block_overtake_only_a_backlog` in the scheduler.

**Cost.** Under such a backlog, other woken tasks wait behind those whose blocks have just arrived.
