# WRONG-2: a client that stopped reported an executed mutation as lost

- **Found by:** an independent tester of the clients.
- **Symptom:** A create that was in flight when the cluster revoked the token gave `EIO`, which means "did not execute", and
  the file existed.
- **Cause:** `Error::Stopped` fell into the default arm of the mapping to errnos.
- **Fix:** It gives `ESHUTDOWN`, which means an unknown outcome. `Error::UnexpectedReply` had the same mistake, and gives
  `EPROTO`.
- **Tests:** The reproducer, and `errno_of_an_unknown_outcome_is_not_that_of_a_loss` in `crates/client/client/src/error.rs`.
