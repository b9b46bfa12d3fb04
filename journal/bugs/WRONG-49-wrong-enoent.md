# WRONG-49: two calls gave a wrong ENOENT

- **Found by:** independent testers of the clients, as leads.
- **Symptom:** The watch of a hidden stripe, and a hard link onto `/`.
- **Cause:** The first read the permissions of the stripe, and the second trimmed `/` to an empty path.
- **Fix:** The watch reads those of the directory, and the link gives `EEXIST`.
- **Test:** `hidden_stripe_can_be_watched_and_the_root_exists_for_a_link` in `tests/fs/library.rs`.
