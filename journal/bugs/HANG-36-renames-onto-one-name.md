# HANG-36: renames onto one name abort each other

- **Found by:** an independent tester of the core.
- **Symptom:** 80% of 1,024 concurrent renames from four shards onto one name timed out without a fault, although in sequence all
  took 9 s.
- **Cause:** each success replaces the inode that all others have predicted. They locked that inode and the name in different
  orders, so the number of aborts grew faster than the number of calls.
- **Fix:** an origin starts two renames onto one name at once, and then runs the backlog one at a time, oldest first. If the
  running ones take no step for 1 s, twice as many replace them, so a rename does not wait for a stopped shard that only others
  need. On a busy machine the 1,024 renames then took 4.4 to 7.8 s in five rounds. Queueing only the retries took 7.7 to 20.8 s,
  and starting eight at once with a timer that ignored their steps timed out again.
- **Test:** `crates/service/replica/tests/replica/contention.rs`.
- **Cost:** one map entry for each cross-shard rename. A rename behind others that wait for a stopped shard is delayed by about 1
  s for each doubling of their number. The queue caused HANG-44 and HANG-45, whose fixes change it. A route that locks the name first has replaced it
  ([HANG-52](HANG-52-renames-livelock-after-outage.md)).
