# HANG-12: a wound waits for an absent participant

- **Found by:** an independent tester of transactions.
- **Symptom:** after a power loss, every name of a striped directory was blocked while one middle participant stayed down.
- **Cause:** the restarted deciding shard aborted nothing until all participants had answered its rollback check.
- **Fix:** a wound waits only for the shards whose prepares it names. The abort would reveal a new LSN to the others and fail
  their checks, so they get it only after answering.
- **Test:** `crates/service/replica/tests/replica/outages.rs`.
- **Cost:** if the deciding shard was restored from an older copy, and only the absent shard knows of a lost commit, the others
  now abort that transaction. The rollback is still reported when that shard returns.
