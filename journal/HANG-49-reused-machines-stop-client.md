# HANG-49: reused machines stop client

- **Found by:** an independent tester of the clients.
- **Symptom:** If two removed machines serve another cluster, a client with the previous map stops with `ESHUTDOWN`, although the third member would supply the map.
- **Cause:** By the code, `handle_rejection` stops at a majority of TLS errors, before the remaining member has answered.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/machines/reused-machines-stop-client.py`, an expected failure.
