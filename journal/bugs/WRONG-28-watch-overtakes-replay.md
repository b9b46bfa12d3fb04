# WRONG-28: a watch missed the directory of its own provisional mkdir

- **Found by:** an independent tester of the clients.
- **Symptom:** After a failover, `watch` gave `ENOENT` for a directory whose mkdir was then replayed and saved.
- **Cause:** A watcher has a session of its own, whose requests do not follow the provisional mutations of the caller.
- **Fix:** `Client::watch` first reads the permissions of the directory in the session of the caller.
- **Tests:** The reproducer.
- **Cost:** One more round trip for each `watch`.
