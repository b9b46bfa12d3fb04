# OTHER-64: after a timeout, a resumed piped copy looked like another source

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** If an outage at its start lasted one to two timeouts, the repetition of OTHER-59 failed with `EEXIST` and advised removing the directory.
- **Cause:** The first read of the earlier marker ignored every error.
- **Fix:** It ignores only an errno, so the import reports the timeout.
- **Test:** `tests/reproducers/clients/outage-makes-resumed-copy-look-foreign.py`.
