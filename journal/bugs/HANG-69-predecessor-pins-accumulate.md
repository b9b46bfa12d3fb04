# HANG-69: a few calls in doubt stop a session with async mutations

- **Found by:** an independent tester of the second fix of LOSS-4.
- **Symptom:** 100 renames in doubt stopped their session on a healthy shard, although a selective acknowledgement has 256 exceptions.
- **Cause:** each retransmission pinned the latest provisional mutation, and kept all earlier pins.
- **Fix:** a retransmission unpins the predecessors whose success is saved. A delayed attempt that names one executes in the same way
  whether the shard has that record or its acknowledgement. A lost predecessor stays pinned.
- **Tests:** `a_retransmission_unpins_a_saved_predecessor_but_not_a_lost_one` in `crates/client/client-core/tests/scripted/retries.rs`, and
  `tests/reproducers/transactions/few-in-doubt-calls-block-async-session.py`.
- **Cost:** none.
