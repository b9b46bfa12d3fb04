# WRONG-55: import omits overlay directories

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** The import of an unchanged tree on overlayfs omits directories as removed, with exit code 5, after the kernel has evicted or copied them up. Commit `7c3aa55b` imports them.
- **Cause:** Since the fix of LOSS-36, a directory's identity includes its inode number and birth time, which overlayfs does not keep.
- **Fix:** Except on filesystems that are known to keep both, a directory with the same owner, group and mode also matches if its
  times are unchanged. If it has changed, which the import reports, it matches if it has a new birth time or its parent is unchanged.
- **Cost:** On those other filesystems, an exchange of two trees goes unnoticed for a directory whose permissions and times are all
  equal in both. A renumbered directory is still omitted and reported if its permissions changed, or if both it and its parent did without a copy-up.
- **Test:** `tests/reproducers/clients/import-omits-overlay-directories.py`.
