# OTHER-79: a relative cluster directory and a `chdir` made a rotation stop the client

- **Found by:** an independent tester of the clients.
- **Symptom:** After `rotate-secrets --finish`, every call gave `ESHUTDOWN`.
- **Cause:** The client read the new token through the relative path.
- **Fix:** `Cluster::load` keeps the absolute path.
- **Cost:** None.
- **Test:** `leases/relative-cluster-directory-breaks-rotation.py`.
