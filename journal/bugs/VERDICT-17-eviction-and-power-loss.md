# VERDICT-17: a background eviction deadlocked a power loss

- **Found by** an independent tester of the harness. A valid campaign stalled for 20 s and ended with `error`.
- **Cause.** The agent held the server's process lock until the eviction was saved. The power loss had stalled the flushes,
  and needed that lock.
- **Fix.** The agent waits for the reply to an operator's request without the lock. As in the simulator, a missing reply is
  no error, so an eviction during a long loss of the quorum does not end the run either.
- **Test.** `tests/reproducers/harness/eviction-deadlocks-power-loss.py`.
