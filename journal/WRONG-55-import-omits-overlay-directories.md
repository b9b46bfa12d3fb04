# WRONG-55: import omits overlay directories

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** The import of an unchanged tree on overlayfs omits directories as removed, with exit code 5, after the kernel has evicted or copied them up. Commit `7c3aa55b` imports them.
- **Cause:** Since the fix of LOSS-36, a directory's identity includes its inode number and birth time, which overlayfs does not keep.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/clients/import-omits-overlay-directories.py`, an expected failure.
