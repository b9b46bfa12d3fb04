# HANG-55: a periodic stat blocks the healthy stripes

- **Found by:** an independent tester of transactions.
- **Symptom:** while one stripe was down, a `stat` with a short timeout every 4.5 s blocked creates on the others twice as long each time.
- **Cause:** a coordinator whose readers had gone stopped probing. For the next reader it locked at once, and took the same late stripe as
  a slow one, which doubles the lock timeout. The same held for the timeout of a drain.
- **Fix:** after a failed attempt, no attempt starts before every stripe has answered a probe.
- **Tests:** `readers_that_give_up_do_not_lengthen_the_lock_timeout` in `crates/service/replica/tests/replica/stripes.rs`, and
  `tests/reproducers/transactions/polled-stat-blocks-healthy-stripes.py`.
- **Cost:** one round trip for the first read after such an attempt.
