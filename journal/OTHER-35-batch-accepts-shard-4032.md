# OTHER-35: batch accepts shard 4032

- **Found by:** an independent tester of the clients.
- **Symptom:** A `mkdir` in `fs batch` with shard 4032 and 2 stripes succeeds on 3 shards instead of giving `EINVAL`.
- **Cause:** That number stands for automatic placement in the client.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/clients/batch-accepts-shard-4032.py`, an expected failure.
