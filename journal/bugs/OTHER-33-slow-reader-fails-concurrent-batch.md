# OTHER-33: a slow reader failed the requests of a concurrent batch

- **Found by:** an independent tester of the clients.
- **Symptom:** Mutations got `EAGAIN` on a healthy cluster.
- **Cause:** A blocked write stopped the thread that continues the calls in flight, while their timeouts ran.
- **Fix:** With `--concurrency`, a thread writes the replies. Unwritten replies count against the concurrency, so a slow
  reader only delays new requests.
- **Test:** `tests/reproducers/clients/slow-reader-fails-concurrent-batch.py`.
