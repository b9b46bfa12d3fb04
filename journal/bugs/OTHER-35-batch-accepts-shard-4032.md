# OTHER-35: shard 4032 meant automatic placement

- **Found by:** an independent tester of the clients.
- **Symptom:** A striped mkdir on that shard succeeded in a cluster of three.
- **Cause:** The placeholder for automatic stripes was that of an explicit shard 4032.
- **Fix:** For that shard the library requests an id itself, which fails if the shard does not exist. Recorded histories
  contain the placeholder, so it stays. No test has the 4,034 shards that a success needs.
- **Test:** `tests/reproducers/clients/batch-accepts-shard-4032.py`.
