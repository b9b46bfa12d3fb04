# HANG-21: clients stopped after two machines had exchanged addresses

- **Found by:** an independent tester of machine changes.
- **Symptom:** Running and new clients with the previous map failed for good with "this address belongs to s0r0, not to
  s0r1".
- **Cause:** The client counted that rejection like a wrong token, and stopped at a majority.
- **Fix:** A rejection by another server of the same cluster is not counted. The client asks that server for the map instead,
  which also works if no address is right. A TLS record that was damaged on its way is no longer counted either.
- **Tests:** `a_server_at_the_old_address_of_another_supplies_the_map` in `crates/client/client/src/driver/tests.rs`, and the
  reproducer.
