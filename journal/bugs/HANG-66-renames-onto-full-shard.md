# HANG-66: renames onto one name on a full shard time out

- **Found by:** an independent tester of the fix of HANG-52.
- **Symptom:** 72 to 81% of 1,000 renames onto one name on a full shard timed out instead of failing with `ENOSPC`.
- **Cause:** an origin cannot predict `ENOSPC`, so the renames stayed on the route that starts at the target and ran one at a time. Each failure
  also made all waiting ones predict again.
- **Fix:** a full shard answers such a begin with `Outdated` and says why. The origin then takes the ordinary route, and all 1,000 end in 0.3 s.
- **Test:** `tests/reproducers/transactions/renames-onto-full-shard-time-out.py`.
- **Cost:** one more round of fetches for such a rename. If the replaced inode is on another shard, its exclusive lock still orders these failures.
