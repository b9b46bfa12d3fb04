# HANG-72: busy caller delays fsetxattr

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** After another client's chmod, `fsetxattr` on the mount blocks its file for 10 s if the caller of the last local setattr is busy or hidden.
- **Cause:** The caller holds the inode's lock during its getattr, and the mount waits for that lock or for the earlier caller to sleep.
- **Fix:** After 250 ms, the wait also ends once the earlier caller has used a whole clock tick. That undoes a part of OTHER-30's fix, because `status` does not tell a running thread from a starved one.
- **Open:** A caller that `/proc` hides. A shorter timeout would let the kernel check an old mode (SECURITY-5), which is worse. Taking the lock after every setattr would only narrow the race, and would keep an unprivileged mount busy at its unmount.
- **Test:** `tests/reproducers/mount/busy-caller-delays-fsetxattr.py`. `hidden-caller-delays-fsetxattr.py` is an expected failure.
- **Cost:** Such a call takes about 0.3 s, and the mount reads `/proc/PID/stat`.
