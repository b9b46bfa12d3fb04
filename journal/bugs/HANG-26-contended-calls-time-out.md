# HANG-26: calls above the capacity of contended names time out

- **Found by:** the simulator.
- **Symptom:** cross-shard renames of a few names, offered above their capacity, time out with an unknown outcome instead of being refused.
- **Cause:** a leader refuses calls by the number of its waiters, not by how long they will wait for a lock.
- **Partial fix:** failing renames no longer run one at a time ([HANG-47](HANG-47-failing-renames-lock-exclusively.md)). With the other changes to
  contended renames, that took the first reproducer from 4,754 timeouts to none.
- **Fix:** an origin [refuses](../../docs/spec/protocol.md#refusals) a transaction that has waited for 8 s while older ones finished, and saves that as its
  reply. With seed 1, the reproducer had 5,310 timeouts, and now has none and 7,425 refusals. [one-name.md](../one-name.md) has the options.
- **Test:** `tests/reproducers/simulation/contended-calls-time-out.py`, which now has slower flushes and creates that let renames succeed.
- **Regression test:** `tests/reproducers/simulation/contended-renames-time-out-on-fast-disks.py` has the first workload, which gave 4,754 timeouts.
- **Also seen:** seed 9413088 of `sim`, in which contended calls on a full disk timed out without a fault. It passes since the fix of HANG-89, but its longest call takes 18 of 20 s.
