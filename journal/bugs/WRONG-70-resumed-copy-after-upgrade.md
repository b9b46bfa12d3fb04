# WRONG-70: a piped copy that was resumed after the upgrade copied its own destination

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** `export /data | import - /data/snapshot`, begun by commit `7c3aa55b`, created `snapshot/snapshot` and exited with 0.
- **Cause:** The export lists the old marker, which has no attempt id. Since the fix of WRONG-69, no import recognized such a marker.
- **Fix:** A hash of that marker and of its directory's atime stands for the id. A listing has both, and the atime separates equal markers.
- **Test:** `tests/reproducers/clients/resumed-copy-after-upgrade-copies-destination.py`.
