# OTHER-31: user import stops at own hard link

- **Found by:** an independent tester of the clients.
- **Symptom:** A user's import of a listing stops with `EACCES` at a hard link into an own directory without search permission.
- **Cause:** By the code, `look_up_path` needs the search permission, which the import call does not.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/clients/user-import-stops-at-own-hard-link.py`, an expected failure.
