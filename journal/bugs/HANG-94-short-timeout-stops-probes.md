# HANG-94: a client with a short timeout never probed again

**Found by** an independent tester of the core, with a history checker.

**Symptom.** After its probes for the leader were lost, a client with a timeout of 0.2 s got `EAGAIN` from every call on
a healthy shard, and its watcher got neither a notice nor a gap (S40, S38).

**Cause.** A probe is repeated 250 ms after the start of a silence, and the members are queried after 1 s. A call that
found no other one pending restarted the silence, so with a shorter timeout neither was ever due.

**Fix.** For probes and member queries, a silence that has outlasted its calls continues until the shard's next result.

**Test.** `calls_with_a_short_timeout_repeat_lost_probes_and_ask_for_the_members`, and
`tests/reproducers/clients/short-timeout-client-never-probes-again.py`.

**Cost.** The first call after one that timed out can send a probe to each replica at once.
