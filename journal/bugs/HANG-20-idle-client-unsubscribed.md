# HANG-20: an idle client missed member changes after a restart

- **Found by:** independent testers of the clients and of machine changes.
- **Symptom:** After a restart of the servers and the replacement of all machines, every call of a client that had been idle
  timed out.
- **Cause:** Only `FindLeader` subscribes a connection to member changes, and the reconnection of an idle client sent none.
  In a cluster that uses grouped relays it did not reconnect at all.
- **Fix:** Each such reconnection sends `FindLeader`, in a cluster of any size.
- **Tests:** `an_idle_client_subscribes_a_reopened_connection` in `crates/client/client/src/driver/tests.rs`, and the
  reproducer.
