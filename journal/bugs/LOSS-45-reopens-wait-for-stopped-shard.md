# LOSS-45: a stopped shard kept the mount from reopening the files of another

- **Found by:** an independent tester of the clients.
- **Symptom:** After a late token (LOSS-33) while one shard was stopped, 74 of 100 open unlinked files of the healthy shard were reclaimed.
- **Cause:** The reopens of all shards shared 256 slots, and those of the stopped shard held them for 30 s each.
- **Fix:** Each shard has its own task and slots. The mount looks for files of stopped sessions every second, so a failed reopen on one shard does not wait for the others either.
- **Test:** `tests/reproducers/mount/late-token-beside-stopped-shard-reclaims-files.py`.
- **Cost:** One pass over the open handles each second.
