# LOSS-75: any answer confirmed a mount's locks

**Found** by an independent tester who tried the suspicions of a design review.

**Symptom.** Two mounts wrote under one exclusive lock: after `cluster resume` had lost the first lock, and after a shard had forgotten the eviction of a paused holder.

**Cause.** The confirmation was a `test_lock`, which succeeds whether or not the handle and its locks exist.

**Fix.** An answer proves the locks only together with two further conditions.

- It is from the era in which they were granted. A new era ends them for the mount, because it may have the handle without the lock. With a data directory, a new
  era grants no lock until a leader has served for 12 s. The first request after that stores the era, so later leaders do not wait.
- It arrives within 50 s after the previous confirmation was sent, so the shard cannot have evicted the session for silence. Otherwise the mount first checks
  each handle, with an unlock in the family that the handle does not use. That needs no new message.

**Rejected.** A check of each handle every 2 s would cost a log entry each. A `test_lock` for a shared lock can return that of any other holder.

**Cost.** After a new era, locks wait for 12 s, and every holder gets `EIO` until it closes its file, even if its lock has survived. A shard stores one more record.

**Tests.** In tests/reproducers: suspected/resume-leaves-two-exclusive-lock-holders.py, suspected/forgotten-eviction-revives-lock-holder.py, and
data/holder-waits-through-outage.py for a lock that survives. `new_era_delays_locks_until_one_leader_has_served_for_the_revocation_delay` in the replica's tests.
