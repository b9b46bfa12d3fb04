# HANG-59: an import through a mount could copy its own destination

- **Found by:** an independent tester of the clients, as a lead.
- **Symptom:** By the code, the import of a mount into one of its directories need not end. It was not run on a mount.
- **Cause:** The walk entered every directory.
- **Fix:** It omits and reports a directory whose marker names its own source.
- **Test:** `destination_inside_the_source_is_omitted` in `crates/client/transfer/src/tree.rs`.
