# HANG-32: a retried mkdir waits for an unrelated shard

- **Found by:** an independent tester of the core.
- **Symptom:** a cross-shard mkdir that was aborted once waited until another, unrelated mkdir was decided.
- **Cause:** the fetch of a retry waited for overdue holders as a reader of every fetched object. Calls lock the id counter in a
  mode that they share, so they never conflict on it.
- **Fix:** that wait omits the id counter, and the parent pointers that a fetch adds in advance.
- **Test:** `crates/service/replica/tests/replica/outages.rs`.
- **Cost:** none.
