# LOSS-38: a dropped fsync hid a loss

- **Found by:** an independent tester of the clients, as a lead.
- **Symptom:** After the future of an fsync was dropped, as by a timeout around it, the next fsync succeeded although a
  mutation was lost.
- **Cause:** The core names a loss once, and the result went to no caller.
- **Fix:** A result that is dropped returns its losses to the session, and the next fsync adds them to its own.
- **Test:** `fsync_names_the_loss_that_a_dropped_fsync_has_received` in `tests/fs/library.rs`.
- **Cost:** If an overlapping fsync has reported the loss before the drop, it is named once more.
