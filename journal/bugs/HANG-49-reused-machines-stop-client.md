# HANG-49: reused machines stopped a client with the previous map

- **Found by:** an independent tester of the clients.
- **Symptom:** `ESHUTDOWN`, although the remaining member would have supplied the map.
- **Cause:** The rejections of a shard's majority were final at once.
- **Fix:** The client first asks up to 64 other servers for the map, and stops only if the majority still rejects it when
  they have answered or 5 s have passed.
- **Test:** `tests/reproducers/machines/reused-machines-stop-client.py`.
- **Cost:** With a revoked token and a silent server, the error comes 5 s later.
