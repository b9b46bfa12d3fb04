# OTHER-54: an export named the directory of a file that it could not read

- **Found by:** an independent tester of the clients, as a lead.
- **Symptom:** A user's export stopped at a file of mode 200 with a `user.` attribute, and reported `EACCES` for its directory.
- **Cause:** A page of entries had one error, without a name.
- **Fix:** The error carries the name of the entry.
- **Test:** `export_names_the_file_that_it_cannot_read` in `tests/fs/transfer.rs`.
