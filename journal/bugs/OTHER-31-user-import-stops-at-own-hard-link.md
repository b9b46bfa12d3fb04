# OTHER-31: a user's import stopped at an own hard link

- **Found by:** an independent tester of the clients.
- **Symptom:** `EACCES` in each repetition, if the target was in a directory without search permission.
- **Cause:** The lookup of a target needs a permission that the import call does not.
- **Fix:** After `EACCES`, the lookup is an import call with a link to an id that no inode has. It reports the entry if that
  exists, and changes nothing.
- **Test:** `tests/reproducers/clients/user-import-stops-at-own-hard-link.py`.
