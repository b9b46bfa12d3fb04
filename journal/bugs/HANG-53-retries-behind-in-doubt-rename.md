# HANG-53: retries behind an in-doubt rename block healthy names

- **Found by:** an independent tester of transactions.
- **Symptom:** one chmod of a striped directory, or one rmdir, behind a rename that was in doubt blocked the other names of its directory
  throughout the outage of an unrelated shard.
- **Cause:** the fetch of a retry waited for overdue holders only as a reader of the fetched objects. The rename shares its lock on the
  directory's inode with readers, so the call prepared on its first shard again after each wound.
- **Fix:** that fetch also names the locks of the aborted attempt, and waits for an overdue holder of them. So does an origin that is not the
  first participant. The wait takes no queue position and covers one holder, so it neither delays others nor starves.
- **Tests:** `retried_chmod_waits_without_locks_for_a_rename_in_doubt` in `crates/service/replica/tests/replica/stripes.rs`, and
  `tests/reproducers/transactions/retries-behind-in-doubt-rename-block-healthy-names.py`.
- **Cost:** a new field of `Fetch`. The first attempt still blocks those names until its wound.
