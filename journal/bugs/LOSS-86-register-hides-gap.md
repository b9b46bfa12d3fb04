# LOSS-86: a repeated `changelog register` hid missing records

**Found** by an independent tester who followed suspicions from reading the code.

**Symptom.** A consumer that registers at each start got neither the records nor a `gap` for a shard that lacked it: one that was added during the first registration,
one of a restored cluster, or one from which a failed `unregister` had removed it. That `unregister` also claimed to have had no effect.

**Cause.** `register` told every shard that nothing was missing. Only the reader marked a gap, if it came first.

**Fix.** A shard gets a registration without a gap only if shard 0 did not know the consumer, and the shard was open before that was read. `register` and `unregister` first
fetch the number of shards ([WRONG-105](WRONG-105-outdated-map-omits-shards.md)), which settles that part of LOSS-98. Once they may have changed a shard, they fail with `ETIMEDOUT` instead of `EAGAIN`.

**Cost.** Three more round trips for a registration.

**Tests.** `suspected/register-hides-gap-of-added-shard.py`, `suspected/register-hides-gap-after-restore.py` and `suspected/register-hides-gap-after-failed-unregister.py`.
