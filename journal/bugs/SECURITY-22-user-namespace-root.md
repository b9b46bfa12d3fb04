# SECURITY-22: uid 0 in a user namespace had root's rights on the mount

- **Found by:** an independent tester of the clients.
- **Symptom:** Under `unshare -Ur`, a truncation of another user's file kept setuid, and `fchmod` and `futimens` changed a file that another client had just given to another user.
- **Cause:** The checks of SECURITY-13 and SECURITY-19 read `CapEff`, which covers only the ids that the caller's namespace maps.
- **Fix:** A capability counts only if the caller's `uid_map` has the inode's owner. For a truncation it does not count at all, as in Linux. The mount does not read `gid_map`; the kernel checks the group that it last saw.
- **Test:** `tests/reproducers/mount/user-namespace-root-keeps-setuid.py`.
- **Cost:** A setattr or rename by uid 0 reads `uid_map` too. The expected output of `mount-reads-cpu-time-of-busy-caller.py` therefore names that file, which the manual allows.
